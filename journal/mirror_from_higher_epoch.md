# A mirror from a higher epoch passed for newer than everything

**How it showed.** A tester of the latest fixes recovered a ledger once, and loaded records. Then every node went back to a backup from before that recovery, with a reboot, so nobody could show a loss and the epoch was 0 again.
The records were sent again, and then the mirror of epoch 1 came back. With an empty `data/` the site had 100 of its 180 records. With a whole one the mirror undid 100 confirmed corrections. `records_missing` was false both times.

**Cause.** [An earlier fix](old_mirror_from_lost_history.md) made a checksum of epoch 1 count as built on every checksum of epoch 0, including those that were made later. The release before it got this history right.

**Fix.** A checksum from an epoch that the ledger has not reached is from another history. The site now moves what the ledger has confirmed ahead of it, as it does for an old backup, so it names the patients whose rows differ until they are sent again.
It does not do so while the ledger is known to have lost entries, since the disk is then rightly ahead.

**Test.** `losses::a_mirror_from_an_epoch_that_the_ledger_has_not_reached_*` in `crates/protocol/tests/leader`.

**Cost.** If a site loses `data/` while the ledger has gone back past a recovery and nobody has shown that yet, a mirror that is truly newer raises a false alarm. A resend or a write-off ends it.

**What is left, and what failed.** Two cases have expected failures beside that test.

- With a whole `data/`, the old mirror still undoes the corrections, though the site now says so (`current_records_are_preferred_*`). The store chooses between two frames when it opens, before it has heard from the ledger.
  We worked through letting the clock alone decide between frames of different epochs. But a current mirror beside a restored backup looks just the same if the clock was set back, and would then be the one to lose its corrections.
- If the second history has had as many recoveries as the first, the epochs are equal and revisions recur, so the loss can be silent (`a_mirror_from_another_history_of_the_same_epoch_*`).
  No counter can tell the two apart. A checksum would have to name its history, which changes every frame and seal, and we have not tried that.
