# A welcome listed every erasure that a site owed, in one message

**Found by.** Our own reading, after [the same fault with erased stays](welcome_lists_every_erased_stay.md).

**How it showed.** After a recovery, a site must attest all its erasures again. The leader looked each of them up, twice, and did nothing else meanwhile. With millions, it would have been deposed by a hub that then did the same.

**The cause.** Only the roster went in parts. The digests say whether a patient is erased, and not how far that has come, so the owed erasures were always named in the welcome itself.

**The fix.** The oldest go ahead of the welcome, in parts of 10,000 (`protocol/src/hub/owed_transfer.rs`). The leader remembers what each changes in the digests, so it reads none of them again, and still sends no bucket that the site has right. If an attestation of an earlier session reaches the ledger meanwhile, the leader closes the link and the site begins again.

Each welcome also looked up every attested erasure whose row the sweep had not reached, which after a recovery is nearly all of them. Now only 65,536 are left to the sweep, and the rows of the others go as they are attested.

**What else was weighed.** The welcome could have named only the oldest, with the rest to follow in the session. But a site takes its welcome for the whole truth, and would have offered a model as clean too early.

**The cost, and what is left.** Each part takes a round trip.

**A site of d5d8d780** at first still got one message, since after a broken link it passes over the parts. But it reads them whenever its welcome has the configuration, so the leader now adds that after any part. Such a site also believes the last listing of a stay, so a stay that was sent as owed is left out of the list of all stays. It then judges its whole roster afresh. `a_site_of_the_previous_release_is_told_in_parts_what_it_owes` was an expected failure until then.

**The tests.** `a_site_that_owes_much_is_told_in_parts_and_sent_nothing_else`, `owed_stays_that_come_in_parts_stay_owed` and `only_so_many_attested_erasures_are_left_to_the_sweep`. They were run only with the fix. No test has an attestation overtake the parts.
