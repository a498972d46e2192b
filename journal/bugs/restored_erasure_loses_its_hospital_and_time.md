# A restored erasure lost its hospital and its time

**Fixed since:** see [the later design](../decisions/the-log-lies-with-the-trail.md). The rest of this page describes the earlier one.

**Found by.** An independent test of restores.

**How it showed.** Every node was restored, and a holder's trail brought an erasure back. It counted as the holder's request, and its 72 hours began again. The hospital that had taken it showed its case only under `later_requests`.

**The cause.** The hubs' receipts had gone back with `data/`, so the holder could only send a new order.

**The fix.** With each line that it reads from the ledger, a trail keeps a voucher (`protocol/src/voucher.rs`). That is a hub's keyed hash over the line's identifiers, with their time, hospital and asker. The site hands it back when it asks again, and the erasure gets those three from it.

**What else was weighed.** The holder's own word would let any hospital erase in another's name. The asking hospital cannot tell its request from one that a crash cut off. A receipt for each identifier would make these lines about ten times as long, and a request that returns by its receipt follows links that the lost ledger may not have followed.

**The cost.** Each such line grows by about 170 bytes, and each page of them takes a further question to the hubs.

**What is left.** The erasure is fenced, purged and completed again, and has the times of those later steps, since the restore had brought the records back. A line has no voucher if it was written by an earlier release, under one, or by a removed hospital. Its erasure is then a new request, as before.

**The test.** `test_a_restored_erasure_keeps_its_hospital_its_asker_and_its_time` in `tests/test_restored_trails.py`, which failed before the fix, and `vouchers` in `crates/protocol/tests/leader`.
[A script](../../tests/known_bugs/fixed/erasure_from_a_trail_gets_new_times.py) shows the new times, as an expected failure.
