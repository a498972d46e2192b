# A recovery gave an approved draft's id to another draft

**Who found it.** An independent test of the new rules for drafts, which lost the ledger.

**How it showed.** A split list's first draft was approved. After a recovery its second draft got the same id, and a late cancellation of the first dropped it.

**The cause.** A list's first draft takes the list's position as its id, unless the ledger has seen that id wait. Both ends of an approved draft come back erased, so the recovered ledger never saw that.

**The fix.** A list from an earlier epoch never lends its position to a new draft, and no list does while the ledger may lack entries.

**What else was weighed.** A new id for every draft would be simpler, but only sealed copies carry such ids, so more of them would change in a recovery without the keepers. A copy of each used id would add one to every approval.

**What it costs.** One more remark for each such draft.

**The test.** `draft_ids::a_recovery_gives_no_draft_the_id_of_one_that_was_approved` in `crates/protocol/tests/leader`.
