# Founding the ledger anew filled etcd for good

**Found by.** An independent test of hubs and keepers.

**How it showed.** etcd and two hubs' disks were lost. The surviving archive was longer than half of etcd's quota, and etcd refused every write from then on.

**The cause.** Archives pass through etcd, which was compacted only while it had a head.

**The fix.** During a founding, a hub compacts etcd before each page that it takes, and every three seconds.

**The cost.** An etcd that has raised its alarm already must still be cleared by its operator.

**The test.** `a_ledger_is_founded_anew_from_an_archive_that_is_larger_than_etcds_quota`.
