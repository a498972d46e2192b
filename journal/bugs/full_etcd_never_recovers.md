# An etcd that had reached its quota never took a write again

**Found by.** A review of the design of 0718e156.

**How it showed.** A full etcd raises an alarm, and refuses every write until somebody lifts it. All leases would then end. We have not seen it happen by itself, since etcd holds only seconds of entries. The test fills an etcd that has a quota of 3 MB.

**Cause.** Each round of upkeep begins with a write, so it never got as far as trimming and compacting. Nothing shrank the members' files or lifted the alarm.

**Fix.** A hub that etcd refuses for lack of room says so in its log, compacts etcd, defragments each member, and lifts the alarms for space (`ledger/src/etcd/quota.rs`). It waits ten seconds after each try. At first it counted those from the try's start, so a long defragmentation was followed by the next at once. It leaves other alarms alone, and so it does an external etcd that does not name its federation.

**Test.** `an_etcd_that_has_reached_its_quota_takes_writes_again_without_an_operator`.

**Cost.** A member answers nothing while it is defragmented. An etcd whose live keys alone exceed its quota stays full, and sites still tell their clients only that no quorum of hubs answered.
