# Two loads joined two strangers who had had one number

**How it showed.** A tester of the clients and connectors found it. Two Patients with different dates of birth had one number, which a whole export leaves out as shared. Loaded in two parts, each was linked to it,
and erasing one erased both. So it went when a number had been typed on the wrong chart, and a fresh export gave it to its owner.

**Cause.** Sharing was judged only among the Patients of one command.

**Fix.** Before it links, the command asks whether any number is linked to another id in the system of `Patient.id` (`POST /v1/links/check`, `State::are_anothers`). Unless the export or the ledger already makes the two one person,
the export is in doubt, and is refused or loaded with `--fhir-leave-unlinked`.

A preview would not do. It needs a token that may erase, and cannot tell a number that two charts carry from two numbers that a patient index has joined.

**Test.** `fhir::a_number_that_an_earlier_load_gave_to_another_patient_is_in_doubt` in the federation tests.

**Cost.** One more route, one more question in wire format 7, and one more pass over the numbers of each export. The ledger has no dates of birth, so a duplicate chart whose twin is not in the export
must be linked by hand, once.

**What remains.** The check had three faults of its own, which are fixed: [it told of other hospitals' patients](check_tells_who_is_where.md), [declared systems](check_declares_system.md), and [left out some numbers](split_export_in_own_system.md). These are open:

- Two loads that run at the same moment can both pass the check. A fix must make the check and the link one call. `fhir::two_loads_at_once_do_not_join_two_strangers` is expected to fail.
- Without `--fhir-id-system`, `Patient.id` is in the system of the hospital's record numbers, and the ledger does not say which of the two an id is. So an honest Patient is doubted if the hospital's index has linked one of its numbers to a record number
  that the Patient does not carry. The other way round, two record numbers that two strangers both carry vouch for each other. A fix must mark charts in the ledger.
  We kept the check, since a refusal can be mended with `tamsin link`, and a stranger's erasure cannot. `fhir::a_number_that_the_index_has_linked_to_the_patients_record_number_is_not_doubted` and
  `fhir::two_record_numbers_that_two_loads_share_are_doubted` are expected to fail.
- A number that is erased is not doubted. We tried that, and it refused the export whenever an erased person had been registered again, whom the guide promises to suppress. This [has no fix](../reviews/limits-without-a-fix.md#a-stranger-carries-an-erased-number).

What this page leaves open was closed when [a number on a chart became evidence](../decisions/a-number-is-evidence.md).
