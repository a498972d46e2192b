# The records of a mistyped number's true owner were dropped

**Fixed** by [the three rules of identity](../decisions/three-rules-of-identity.md).

**Who found it.** Our own documents admitted it, and a review of our limits showed it on real processes.

**How it showed.** A woman's chart had a man's national number by mistake, and the number was erased with her. His later records under it got 200, and were dropped as suppressed.

**The cause.** An erased number was suppressed whatever had led to its erasure.

**The fix.** A load that names such a number gets 422, with its row. That is a number which nobody asked for, under which no records lay, and which only a clerk's copy on a chart joined to the patient.
Asking for its erasure says that it was the patient's, and its records are then suppressed as any others are.

**What else was weighed.** Keeping the records in a draft needs a state between erased and unknown. Either an erasure could be undone, which receipts, copies and certificates all rule out, or no chart's number would be erased at all,
and then every late chart of an erased patient would need an officer. [No design can tell](../decisions/whose-number-is-it.md#what-no-design-can-tell) whose the records are, so refusing is the one answer that is never wrong.

**What it costs.** A table that has such a number is refused whole until somebody acts, even if the records are the erased patient's. Of a request with over 50,000 patients, earlier ones may have been stored.
The true owner can be loaded only under another id. A site of the previous release answers 503 instead.

**The tests.** `strangers::records_under_a_number_that_was_erased_only_for_being_on_a_chart_are_refused` in `crates/protocol/tests/leader`, and `doubtful_numbers::records_under_a_number_that_nobody_asked_for_are_refused_and_not_dropped` in the federation tests.
