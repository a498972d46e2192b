# A true link made an erasure take the other twin

**Who found it.** An independent test of the core under faults.

**How it showed.** An index linked one twin's two charts. Erasing her sister then erased both.

**The cause.** A match brought along all that was linked to it, even a chart that was ruled out.

**The fix.** A match is judged together with all that it would bring along, by all their numbers and hospitals (`state/crossing/candidates.rs`).

**What else was weighed.** Counting linked charts as rivals would have missed one that does not carry the same number.

**What it costs.** A true duplicate at the patient's hospital that only such a link reaches is a draft.

**The test.** `strangers::a_match_that_is_linked_to_a_second_chart_of_the_patients_hospital_is_a_draft` in `crates/protocol/tests/leader`.
