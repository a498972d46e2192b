# The fallback layout kept the mark of an erased patient

**Found by.** An independent test of 7fe9c512.

**How it showed.** One patient gave a first load just enough septic hours for the federation's layout, which then took over from the hospital's own. After a second load and that patient's erasure, the site had another version and other risks than its twin.

**Cause.** The fallback took over by one rule and gave way by another, so the history decided in between.

**Fix.** We undid the fallback, and [the bug that it had mended](held_back_layout_takes_over_after_a_lost_disk.md) got another fix.

**Test.** It has none of its own, since no fallback is left.
