# A stay outlives its erasure at a predecessor that has other capitals

This has [since been fixed](../decisions/spellings-at-a-predecessor.md).

**Found by.** An independent test of the fixes to stays, merges and clients, at 10bef0c2.

**How it showed.** The old site had been sent a stay as `v-1001`, and its successor as `V-1001`. The successor's erasure completed, and the old site kept the records.

**The cause.** The successor makes an alias only of its own spelling.

**What was weighed.** Each usual spelling would need its own alias for each former secret, in every stored stay and every order. We have not built that.

**The test.** `test_a_stays_erasure_reaches_its_usual_spellings_at_the_predecessor` in `tests/test_stay_erasure.py`.
