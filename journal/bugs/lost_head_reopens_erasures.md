# A member that kept a lost head can open erasures again

**This was fixed by [addenda](../decisions/a-completion-never-changes.md).** The rest of this page is as it stood before. It takes a member that lies, and a ledger that has really lost entries.

**How it shows.** After a recovery, a member shows a head from the lost history and claims to hold erased patients. Their erasures go back to `fenced`, and wait for its attestation, even if it is removed.
No erased patient serves again, and certificates that were fetched earlier stay valid.

**Cause.** That is just what an honest hospital does when a backup of its lost disk turns up. The entries that could tell the two apart are gone.

**What was tried.** One roster for each recovery would stop the repetition. But the liar could still name everyone in that one, or give an empty one first. And the honest hospital's patients would
stay `not_found` although it held them, which is the worse error.

**Why there is no fix.** Take a hospital that held the patient, vouched from an empty disk, and then found its backup; and one that never held the patient and lies. Only the lost entries and that hospital's own disk ever differed, and the liar
can send the very same messages. So the hubs treat both alike: either both open the erasure again, or a certificate says `not_found` of a patient who was held. We keep the answer that is right for honest hospitals.
Proof of enrolment, signed by the hubs and kept with the records, would not end it. A member may enrol any id without holding a record, so the liar can collect such proofs beforehand, vouch for an empty roster, and show them later.
The same goes for a member that says after a recovery that [its records turned up without a head](member_reopens_every_erasure.md).

**Test.** `recovery::a_member_that_kept_a_lost_head_*` in `crates/protocol/tests/leader` is expected to fail.
