# A recovery gives a complete erasure a false addendum (open)

**Found by.** An independent test of upgrades.

**How it showed.** Under d5d8d780, an erased patient's chart gained a number and a merge at once, from a sender who may erase. Both erasures completed with no addendum. Every node was upgraded, and the ledger was later lost and recovered with every hospital whole. About half of those numbers' erasures then counted one more identifier and got an addendum, although no holder had turned up. That breaks promise 62. A recovery by d5d8d780 does the same.

**The likely cause.** d5d8d780 approved the two drafts in turn, so the first erasure's person lacked the second id. The recovery rebuilds the person by the present rules, and takes the difference for a late holder.

**The fix.** There is none yet. A recovery that lost nothing should change no complete erasure.

**The test.** The repository has none, since the case needs the program of d5d8d780.
