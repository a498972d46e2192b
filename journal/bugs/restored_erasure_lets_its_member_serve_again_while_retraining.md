# A restored erasure let its member serve again while retraining

**Found by.** An independent test of the fixes to restores, at 10bef0c2.

**How it showed.** Under `--serve-while-retraining`, a trail brought back a complete erasure. The member that had seen the patient served until it was retrained.

**The cause.** The erasure counted as new, and so got a reprieve.

**The fix.** A request that comes back with a hub's voucher gets none. By reading, one that an earlier release recorded has no voucher, and still does.

**The test.** [Its script](../../tests/known_bugs/fixed/restored_erasure_lets_its_member_serve_again_while_retraining.py), which failed without the fix.
