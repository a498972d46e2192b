# Correcting one Patient withdrew another person's right link

**How it showed.** A tester of the clients and connectors found it. Bea's FHIR Patient was registered with both of Ann's numbers, and an increment corrected that.
`tamsin load --fhir-dropped-ids withdraw` exited with 0. Erasing Ann's national number was then complete, while her records stayed under her record number.
Undoing a merge did the same to the merged chart and its own number.

**Cause.** The command withdrew every pair among a Patient's dropped identifiers, so that two strangers whose numbers it had carried would be parted. A withdrawal takes back what
every list has said of a pair, and so it also took back the link that the patient index had made for Ann.

**Fix.** Only the links between dropped and present identifiers are withdrawn. For two dropped ones:

- If the newest export makes them one person's, nothing is done.
- Otherwise the hub cancels the lists that joined them and also name the Patient (`LinkAction::CancelThrough`, or `POST /v1/links/withdraw?through_first=true`). That is the word by which a draft is
  cancelled, so the two stay linked exactly if another list has named them, and a recovery needs no new rule.

If the export still joins a Patient to what it has dropped, by way of another Patient, `withdraw` is refused before it changes anything. It used to withdraw that other Patient's links, and then fail.

Later fixes treat [a dropped and a present identifier](two_corrections_withdraw_right_link.md) in the same way, and [find more of the lists](withdraw_leaves_strangers_joined.md). If two dropped identifiers stay one person, the command now [exits with 4](moved_numbers_stay_joined_after_fresh_export.md).

**What would not do.** Leaving all such pairs alone would keep two strangers joined, and one's erasure would take the other. The command cannot decide by itself, since only the ledger knows the other lists.

**Tests.** `two_dropped_numbers_stay_linked_if_another_list_has_joined_them` and `undoing_a_merge_leaves_each_chart_its_own_number` in `fhir_increments`, among the federation tests.
`fhir::withdrawing_them_also_parts_the_two_strangers_whose_numbers_one_patient_had` shows the other side. The simulator does not send the new call.

**Cost.** Wire format 7 has one more kind of call, and such a load makes one more ledger write. If no other list had joined the two, the pair is closed as by a withdrawal: an index that links them later
is told so, and needs `--restore`. Links that the old command has withdrawn come back in the same way.
