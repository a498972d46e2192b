# A removed hospital did not report lost records

**Found by.** An independent test of the journal's and the documents' own admissions.

**How it showed.** A removed hospital took part in a recovery, and later lost its disk. It did not say `records_missing`.

**The cause.** A removed hospital may confirm nothing, so it gave back its roster without the checksums.

**The fix.** It gives them back with its roster, and the leader takes them until it has vouched (`protocol/src/hub/calls.rs`). They count against its quota.

**The cost.** None. A hub of d5d8d780 is not offered them, since it would refuse.

**The test.** `tests/test_disks_in_doubt.py`.
