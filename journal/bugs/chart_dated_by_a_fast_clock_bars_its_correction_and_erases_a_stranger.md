# A chart that a fast clock had dated kept its correction out

**Who found it.** An outside test of operations.

**How it showed.** A hospital's clocks were a day fast when it sent Bob's chart with Anna's number and date of birth. The correction had an earlier time, was dropped in silence, and her erasure took him.

**The cause.** Only the site's own clock bounded a chart's time.

**The fix.** While the stored time is over five minutes ahead of the hub's clock, an earlier version counts as one that cannot be ordered. It takes numbers away and disputes the traits, which leads to a draft. The hub's clock thus never makes a version count as the later one. Refusing such times was not chosen, since a hub with a slow clock would then refuse every chart.

**The test.** `a_version_that_a_fast_clock_has_dated_keeps_no_correction_out` in the leader's tests.

**What it costs.** A correction that is first sent after the wrong time has passed, with a time before it, is still taken for outdated.
