# Two loads joined two strangers who had had one number

**How it showed.** A tester of the clients and connectors found it. Two Patients with different dates of birth had one number, which a whole export leaves out as shared. Loaded in two parts, each was linked to it,
and erasing one erased both. So it went when a number had been typed on the wrong chart, and a fresh export gave it to its owner.

**Cause.** Sharing was judged only among the Patients of one command.

**Fix.** Before it links, the command asks whether any number is linked to another id in the system of `Patient.id` (`POST /v1/links/check`, `State::is_anothers`). Unless the export or the ledger already makes the two one person,
the export is in doubt, and is refused or loaded with `--fhir-leave-unlinked`.

A preview would not do. It needs a token that may erase, and cannot tell a number that two charts carry from two numbers that a patient index has joined.

**Test.** `fhir::a_number_that_an_earlier_load_gave_to_another_patient_is_in_doubt` in the federation tests.

**Cost.** One more route, one more question in wire format 7, and one more pass over the numbers of each export. The ledger has no dates of birth, so a duplicate chart whose twin is not in the export
must be linked by hand, once.

**What remains.** Two loads that run at the same moment can both pass the check. And a number that is erased is not doubted. We tried that, and it refused the export whenever an erased person had been registered again,
whom the guide promises to suppress. Nothing is kept of an erased person by which a stranger with their number could be told from them. With a token that may only load, such a link is a draft for a person to decide.
