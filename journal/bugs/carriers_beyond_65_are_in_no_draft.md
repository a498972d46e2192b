# Carriers beyond the 65th were in no draft

**Who found it.** An independent test of the documents' own admissions.

**How it showed.** Of 70 charts with an erased number, five were neither erased nor in a draft.

**The cause.** The ledger dropped the number from a hospital's 66th chart on.

**The fix.** Every chart that is taken keeps its numbers. Once 1,024 charts have named one id, a hospital with 65 of them gets 422.

**What else was weighed.** Refusing the 66th would refuse exports that load today. Keeping 1,024 for each of 400 hospitals would make more drafts than fit into an entry.

**What it costs.** An export with a placeholder on over 1,024 charts must be mended before it loads.

**The test.** `tangles::every_chart_that_names_a_placeholder_gets_a_draft_or_is_refused` in `crates/protocol/tests/leader`.
