# A stay outlived its erasure at the first of two predecessors

**Found by** an independent test of the core at 06b20d1d.

**How it showed.** The ledger was recovered while both old sites of a hospital were off. A stay's erasure then completed without the first of them, which kept the stay.

**The cause.** Without their checksums, each secret was paired with each predecessor, and the latest got all the aliases.

**The fix.** [No order goes out without its aliases](../decisions/a-stays-aliases.md#no-order-without-its-aliases). The erasure gets 503 while two predecessors that may hold the patients have no checksum in the ledger. Starting them ends that.

**What else was weighed.** Each alias cannot be given to both, because an erasure of a stay has one holder.

**The cost.** Such a hospital erases no single stay meanwhile. It can still erase whole patients.

**The test.** [Its script](../../tests/known_bugs/fixed/stay_outlives_its_erasure_at_the_first_of_two_predecessors.py).
