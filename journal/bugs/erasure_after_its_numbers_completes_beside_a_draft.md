# Erasure after its numbers completes beside a draft

**Who found it.** An independent test of the second fixes for charts and drafts.

**How it showed.** Anna has two charts at one hospital, with one national number, date of birth and sex, and nobody has merged them. Her office asks for the erasure of the number and then of the chart that it knows, as one list with both ids does too. The second chart waits in a draft, and nothing shows it to be a stranger's. The chart's erasure nevertheless becomes `complete`, and has a `purged_at` and a certificate, while the second chart's records are still stored. Its own status names that draft. With the two requests in the other order, it stays `fenced`.

**The cause, as its finder read it.** It breaks promise 5 (nothing is purged or complete while a draft would erase records that nothing shows to be a stranger's). The cause is `erased_with` in crates/protocol/src/state/last_steps.rs. It does not pass from a chart to a number that another request had erased before it, so the hold does not see that number's drafts, although the status does. No question pairs the two charts either, since the number is erased. It would be right to judge the hold on all the drafts that the status names. Release d5d8d780 holds no erasure open for a draft.

**The fix.** An erasure now looks at all that its status names, and leaves out only the charts that contradict the patient's (`crates/protocol/src/state/likely_matches.rs`). It passes through a number even if a stranger's erasure took that.

**What it costs.** An erasure can wait for the draft of another request, if nothing shows that draft's chart to be a stranger's.

**The test.** `last_steps::an_erasure_waits_for_the_drafts_of_a_number_that_was_erased_before_it` in `crates/protocol/tests/leader`, and the test after it.
