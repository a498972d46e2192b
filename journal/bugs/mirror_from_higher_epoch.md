# A mirror from a higher epoch passed for newer than everything

**Fixed since** by [naming ancestors](../decisions/which-copy-is-newer.md), which replaced the epochs and the tests that this page names.

**How it showed.** A tester of the latest fixes recovered a ledger once, and loaded records. Then every node went back to a backup from before that recovery, with a reboot, so nobody could show a loss and the epoch was 0 again.
The records were sent again, and then the mirror of epoch 1 came back. With an empty `data/` the site had 100 of its 180 records. With a whole one the mirror undid 100 confirmed corrections. `records_missing` was false both times.

**Cause.** [An earlier fix](old_mirror_from_lost_history.md) made a checksum of epoch 1 count as built on every checksum of epoch 0, including those that were made later. The release before it got this history right.

**The attempt, which we took back.** We had the site take a checksum from an epoch that the ledger has not reached for one from another history, and put the ledger's ahead of it (59549240). That raised the flag in this history.
But another tester then restored every `data/` and left the *current* mirror in place, which looks the same. The site raised a false alarm that no resend ended, and after a further loss of its disks it called 100 of 180 records whole.
That history is likelier than this one, which needs somebody to put an abandoned mirror back. We keep the earlier fix, since the bug that it mends needs only one joint loss.

**Test.** `losses::a_mirror_from_an_epoch_that_the_ledger_has_not_reached_*` in `crates/protocol/tests/leader` is expected to fail.

**Two more cases** have expected failures beside that test, and the attempt mended neither.

- With a whole `data/`, the old mirror undoes the corrections (`current_records_are_preferred_*`). The store chooses between two frames when it opens, before it has heard from the ledger.
  We worked through letting the clock alone decide between frames of different epochs. But a current mirror beside a restored backup looks just the same if the clock was set back, and would then be the one to lose its corrections.
- If the second history has had as many recoveries as the first, the epochs are equal and revisions recur, so the loss can be silent (`a_mirror_from_another_history_of_the_same_epoch_*`).
  No counter can tell the two apart. A checksum would have to name its history, which changes every frame and seal, and we have not tried that.
