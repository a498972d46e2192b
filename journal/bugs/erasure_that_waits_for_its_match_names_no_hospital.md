# An erasure that waited for its match named no hospital

**Who found it.** An independent test of the third fixes for charts and drafts.

**How it showed.** A draft was approved while its chart's hospital was dead. The first erasure rightly stayed `fenced`, but had an empty `waiting_for` and no reason.

**The cause.** The status listed only the holders of the erasure's own identifiers. The wait for other erasures was new with our fixes.

**The fix.** The status also names the hospitals that the awaited erasures wait for (`state/last_steps.rs`).

**What it costs.** Such a status repeats the bounded search for likely matches.

**The test.** `last_steps::the_status_names_the_hospital_of_a_match_that_another_request_is_erasing` in `crates/protocol/tests/leader`.
