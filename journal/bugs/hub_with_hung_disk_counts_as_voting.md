# A hub with a hung disk counted as voting

**Found by.** An independent test of hubs and keepers.

**How it showed.** No sync returned at the leading hub. It led on through the other two members, and every status said that three hubs vote. An operator who then stopped another hub took the quorum.

**The cause.** The voters were counted at the end of each round of upkeep, and that round waits for the archive's sync.

**The fix.** A worker that touches no disk reads the hubs' statuses and counts them whenever upkeep has brought none for 750 ms (`ledger/src/etcd/roll.rs`). The hung hub publishes no status, so it drops out of its own count.

**What else was weighed.** Letting the count lapse with age would say that no hub votes while two do. Publishing a status without the sync would let the others rely on entries that are on no disk.

**The cost.** None while upkeep runs.

**The test.** `tests/test_hub_counts.py`.
