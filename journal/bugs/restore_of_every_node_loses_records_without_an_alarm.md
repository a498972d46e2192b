# A restore of every node loses records without an alarm

**Fixed since:** see [the later design](../decisions/the-log-lies-with-the-trail.md). The rest of this page describes the earlier one.

**Found by** an independent test of the operator's tools at 06b20d1d.

**How it shows.** After a backup, a hospital loaded one patient and erased another. Every node was then rebooted and restored. The site brought the erasure back from its trail, but did not say `records_missing`.

**The cause.** Only a halt or a later epoch raised an unknown loss, and neither follows when all nodes go back together.

**The fix, in part.** An erasure that the trail has and the ledger lacks proves that the site's disk has gone back too, since it would otherwise have given that erasure back. The site now notes an unknown loss on its own disk, and does so before it asks again, which removes the proof.

**What failed.** At first the site told the ledger too. The restored erasures, which had been sure, then named their holder as unsure, and `tamsin verify` refused their certificates in existing tests.

**The cost.** That hospital must write all off after it has sent its records again. Until then its limit on age removes no stay.

**What is left.** Until a recovery the ledger does not hear of the loss, so the erasure of a patient whose records were lost says `not_found` without naming the hospital as unsure.

A site whose trail has no lost erasure raises no alarm. Its other events beyond the ledger's mark are no proof, since a crash leaves such events too. Going by them would make a hospital unsure after an ordinary restore beside a sound ledger. A proof would need the ledger's head in the trail, which changes a stored format.

**The test.** [One script](../../tests/known_bugs/fixed/restore_of_every_node_loses_records_without_an_alarm.py) demands the alarm, and failed before the fix. [Another](../../tests/known_bugs/fixed/restore_of_every_node_raises_no_alarm_without_a_lost_erasure.py) shows what is left, as an expected failure.
