# A restore brings back a merge that became a plain number

**Fixed** by [the three rules of identity](../decisions/three-rules-of-identity.md).

**Found by.** An independent test of the fixes to assumed times, cancellations and audits that followed 06b20d1d.

**How it showed.** After a backup, a wrong merge by a national number was undone, and the chart kept that number. Every node was restored, and her erasure took the stranger with no warning. Release d5d8d780 does that too.

**The cause.** The trail keeps a chart's numbers and merges in one list, so it shows no change.

**What was weighed.** Doubting every merge that a lost call has named needs no new format, but a nightly export names them all. The trail and the call that recalls it would have to say which ids are merges. We have built neither.

**The test.** [Its script](../../tests/known_bugs/fixed/restore_brings_back_a_merge_that_became_a_plain_number.py) was an expected failure until the fix.
