# An EHR's fast clock let an old chart undo a correction

**Who found it.** An independent test of access and stress.

**How it showed.** A correction was dated five seconds ahead of the hub. Yesterday's version then replaced it, and a stranger was erased.

**The cause.** The leader dropped any time that was past its own clock.

**The fix.** `hub/chart_versions.rs` compares only the stated times. The site refuses a time more than five minutes ahead, as it does for records.

**What else was weighed.** Cutting the time down to the hub's present fails whenever the hub's clock is slow.

**What it costs.** A feed with a wrong time zone gets 422. A site of the previous release does not refuse such a time.

**The test.** `chart_versions::a_correction_that_is_ahead_of_the_hubs_clock_keeps_its_time` in `crates/protocol/tests/leader`.
