# A number ended as `not_found` although its charts were erased by name

**Who found it.** We did, by reading.

**How it showed.** A request for a number left its two charts in drafts. An officer asked for both by their ids. The number's erasure waited for them, and then said that nobody had held the patient.

**The cause.** Only an approval joined a chart to the number's person, and the outcome looked no further than the person.

**The fix.** A number that was asked for counts as found if a chart that still carries it was erased by the same or a later request, and had a holder (`state/previews.rs`). A chart whose draft was cancelled does not count. Nor does a chart that only shares a number with the chart that was asked for, since nobody has said that those are one person's.

**What it costs.** Outcomes that were already reported stay as they are.

**The test.** `last_steps::a_number_whose_charts_are_erased_by_name_was_found_unless_their_drafts_were_cancelled` in `crates/protocol/tests/leader`.
