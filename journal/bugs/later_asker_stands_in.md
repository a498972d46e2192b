# A later asker stood in for the first

**How it showed.** An officer left linked ids out of her review, and the site was restored from a backup of a second earlier. Once a colleague had
asked for the same id, she approved her own draft as his second person.

**The cause.** Only the audit trail knew who had asked, and no gap said that it had lost her.

**The fix.** The ledger records a keyed hash of the requester's name with [each erasure's origin](trail_names_later_asker.md). She is no second person
to a draft whose request has her hash, and only a request with that hash names the first person.

**The test.** `causes::a_draft_names_the_first_asker_after_a_later_one_and_after_a_recovery` in `crates/protocol` shows the record.
`drafts::nobody_is_her_own_second_person_at_another_hospital` in `crates/tamsin` shows the refusal at a site whose trail lacks her request.

**What it cost.** A hub sees which requests have one author. Requests from older releases have no hash, and are judged by the trail as before.
