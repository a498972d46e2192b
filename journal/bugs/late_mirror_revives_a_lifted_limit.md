# A mirror that was read late brought back a lifted limit

**Found by** an independent test of the privacy office's work.

**How it showed.** A site lost `data/`, and a backup program had the mirror's audit trail locked at the start. The office lifted its limit. When the mirror became readable, the limit was in force again.

**The cause.** The mirror's old events were applied to the register after the newer ones. Drafts and registries were open to the same mistake.

**The fix.** When a copy is opened late, the register is built anew in the order of the trail (`office/src/writer.rs`). If that cannot be done, the limit is suspended.

**What else was weighed.** To take no decision while a copy is unread would let one locked file stop all erasures.

**The cost, and what is left.** The trail is read once more after a late opening.

**The test.** `test_a_mirror_that_is_read_late_does_not_bring_back_a_limit`.
