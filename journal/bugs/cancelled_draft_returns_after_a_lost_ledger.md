# A cancelled draft came back after a lost ledger

**Found by.** An outside test of recoveries.

**How it showed.** A patient was erased by her national number and by her chart. A stranger's chart had that number, and his draft was cancelled. After a lost ledger he was in a new draft, and out of the model again. One random run of 1,200 families had 142 such drafts.

**The cause.** A recovery looks again for the charts beside each returned request, since some may have come while it was lost. The stranger had needed no question for the chart's request, because he waited in the number's draft. The recovery found that draft cancelled, and took it for one from before the request.

**The fix.** A chart is not asked about if the number's draft stood in for that question, and was cancelled after the request (`was_cleared_since` in `state/src/identities/rivals.rs`).

**The tests.** `small_histories::cut_lists` now loses the ledger after each list, and demands the same erasures, persons and drafts. It failed for all three casts. There is also [the script](../../tests/known_bugs/fixed/cancelled_draft_returns_after_a_lost_ledger.py).

**What it costs.** Nothing.

**A second cause.** An outside test of the fix still saw 5 to 10 of 300 return, if a cancellation raced the approval of another chart with that number. When both shared an entry, the approval did not see the cancellation, and asked no question that a recovery then asked.
`Graph::has_retraction` now sees the entry's own words, so the question is asked at once, as it is in two entries. The test is `a_cancellation_and_an_approval_leave_the_same_drafts_in_one_entry_as_in_two`. It fails without the fix. The outside script now passes.
