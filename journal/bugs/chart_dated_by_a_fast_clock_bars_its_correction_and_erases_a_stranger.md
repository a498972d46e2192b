# A chart that a fast clock had dated kept its correction out

**Who found it.** An outside test of operations.

**How it showed.** A hospital's clocks were a day fast when it sent Bob's chart with Anna's number and date of birth. The correction had an earlier time, was dropped in silence, and her erasure took him.

**The cause.** Only the site's own clock bounded a chart's time.

**The fix.** If the stored time was over five minutes ahead of the hub's clock when it arrived, an earlier version counts as one that cannot be ordered. It takes numbers away and disputes the traits, which leads to a draft. The hub's clock thus never makes a version count as the later one. Refusing such times was not chosen, since a hub with a slow clock would then refuse every chart.

**The first fix compared with the present time.** So a correction that was sent only after the wrong time had come was still dropped, and we wrote that nothing then shows the mistake. That was wrong: the evidence has its position in the ledger, which is the hub's time of its arrival.

**The second fix bred a bug, and missed two cases,** as an outside test of it showed. A version of a year ago now got in for good, and could add a merge that the hub had never seen, which erased a stranger. And evidence that is noted again gets a new position, which hid the wrong time from the next correction.
One rule for each replaces our special case for traits. Whatever such a version adds counts as a former number, which leads only to a draft. Evidence that keeps a wrong time is dated ahead of its new position, until the hospital sends a later version.

**The tests.** `a_version_that_a_fast_clock_has_dated_keeps_no_correction_out` and `a_correction_counts_if_it_is_sent_only_once_a_fast_clocks_time_has_come` in the leader's tests, and the two that follow them.

**What it costs.** If a hub's clock was slow when a chart arrived, an old file that is sent again can turn that chart's later erasure into a draft. No stored byte changed.
