# Each welcome listed every stay that was ever erased

**Found by.** Our own reading of the code for single stays.

**How it showed.** Whenever a site connected, the leader looked up all its erased stays and sent them in one message. A limit on age can make those millions.

**The cause.** Erased stays are on no roster, so no digest covered them.

**The fix.** The ledger keeps one digest of each site's erased stays, and a site says ahead of its hello which it expects. After a restart it takes them from its receipts. If the digests agree, only the stays that it owes are sent. Otherwise all are, in parts of 10,000 (`protocol/src/hub/stay_transfer.rs`). Commit 448a45db had the parts alone, which would still send all the stays after each change of leader.

**The cost, and what is left.** Wire format 9 has two more messages. An emptied or restored site, and a successor that has restarted, are sent every part. So is a site of d5d8d780, [since a later fix](welcome_lists_every_owed_erasure.md).

**The test.** `a_site_that_knows_its_erased_stays_is_sent_only_those_that_it_owes` and the two tests after it. The simulator compares what a site makes of each welcome with the ledger.
