# A correction with the same time was dropped, and a stranger was erased

**Who found it.** An independent test of the new rules for drafts.

**How it showed.** A feed dated its charts by the day. A clerk typed the patient's number over a stranger's and put his own back on the same day. The correction got 200 and changed nothing, so her erasure took him.

**The cause.** A version of the same second was ignored whole if any part of it would bring something back.

**The fix.** It now takes away what it lacks, as an undated version does.

**What it costs.** The number that it brings back counts only as a former one until a later version comes.

**The test.** `chart_versions::a_correction_with_the_same_time_takes_the_wrong_number_away` in `crates/protocol/tests/leader`.
