# An audit failed an honest site that trained the fallback layout

**Found by.** An independent test of 7fe9c512.

**How it showed.** Erasures left a hospital too few septic hours for any member, so it trained the federation's layout beside its own. Each audit then failed it for checkpoints that its records do not give.

**Cause.** The site told an audit of a waiting layout only if that was the one in its settings.

**Fix.** Commit 6add7716 told the audit of the fallback too, with a test that was seen to fail first. Both have since gone with [the fallback itself](held_back_layout_takes_over_after_a_lost_disk.md).
