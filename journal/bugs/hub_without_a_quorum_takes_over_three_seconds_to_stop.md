# A hub without a quorum took over three seconds to stop

**Found by.** An independent test of hubs and recoveries.

**How it showed.** A leader whose peers were frozen ended just over three seconds after SIGTERM, against promise 76.

**The cause.** It waited the whole three seconds for its handover.

**The fix.** It waits 2.5 s.

**The test.** The finder's script now measures 2.5 s. Our suites have no test of it, since they time nothing.
