# A stay outlives its erasure at a predecessor that has other capitals

**Found by.** An independent test of the fixes to stays, merges and clients, at 10bef0c2.

**How it showed.** The old site had been sent a stay as `v-1001`, and its successor as `V-1001`. The successor's erasure completed, and the old site kept the records.

**The cause.** The successor makes an alias only of its own spelling.

**What was weighed.** Each usual spelling would need its own alias for each former secret, in every stored stay and every order. We have not built that.

**The test.** [Its script](../tests/known_bugs/stays/stay_outlives_its_erasure_at_a_predecessor_that_has_other_capitals.py) is an expected failure.
