# An erasure completed early when a chart that feeds had linked was erased by name

**Who found it.** The check of promises, with seed 91002.

**How it showed.** Two hospitals' feeds had linked their charts to one number. The first chart's erasure left that number in a draft. An officer asked for the second chart by its id while its site was down, and the first erasure completed although that hospital still stored the chart.

**The cause.** The second request did not follow the feed's link either, so the number went on waiting between two erased charts. The draft no longer had records under it, and the search for other erasures to wait for stopped at anything that was not erased. While reading that code we found a second case: a number that was listed together with a stranger's chart did not wait for its owner's chart once that was erased by name.

**The fix.** An erasure also waits for the holders of the erased identifiers beside anything that its drafts would erase, unless their charts contradict the patient's (`state/likely_matches.rs`). It does not wait for their drafts, which its status would not name. Drafts and erased charts are now ruled out by one rule.

**What it costs.** A hospital that is down delays the erasure of anybody whose undecided draft touches its patient. Cancelling the draft ends that wait. Nothing is awaited across an identifier with more than 256 pairs, since all who share a placeholder would wait for each other.

**The test.** `last_steps::an_erasure_waits_for_the_charts_beyond_a_drafts_number_that_are_asked_for_by_name` and the three after it, in `crates/protocol/tests/leader`.
