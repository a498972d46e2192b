# A chart whose draft was cancelled was erased by another number

**Who found it.** An independent test of the core under faults.

**How it showed.** An officer parted a twin's chart from an erased patient. It then gained her second number, and was erased at once.

**The cause.** Only a retraction between the two charts counted, and a cancellation is on the pair with the number.

**The fix.** A retraction between the chart and any identifier of the erased person makes it a draft.

**What else was weighed.** Cancelling the pairs with all the person's numbers in advance would have hidden the new evidence.

**What it costs.** The officer is asked again.

**The test.** `strangers::a_chart_that_an_officer_has_parted_from_a_person_needs_an_officer_again` in `crates/protocol/tests/leader`.
