# An unsaved erasure was counted and logged

**Found by.** An independent test of the journal's and the documents' own admissions.

**How it showed.** With two of three hospitals down, a request got 503. `/v1/network` counted it as complete all the same, and the holder's audit trail said that its patient was erased.

**The cause.** A short list named the answers that wait for the keepers, and any other went out at once.

**The fix.** Every kind of answer is now placed in one exhaustive match (`protocol/src/hub/recovery/saved.rs`). A page of the trail waits if it names any erasure. The counts and the chart of waits take a completion for open until a quorum has saved it.

**What else was weighed.** Letting `/v1/network` wait would take away the one answer that names the failing keepers. Letting previews wait would keep a request from being carried out, since it begins with one.

**The cost.** A request that got 503 still counts as open, and a preview shows it as requested, since it is carried out. With one or two hospitals the counts are the ledger's.

**The test.** `no_count_trail_or_list_of_drafts_shows_an_erasure_that_no_quorum_has_saved`.
