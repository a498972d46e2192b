# Cancelling one of two drafts dropped an erased patient from a registry

**How it showed.** An independent test of clients and connectors found it. A patient who had left a list and returned was in two drafts. The newer was approved, and she left again.
Cancelling the older then ended her wait as a departure, although she stayed erased and nobody had decided.

**Cause.** A cancellation forgot all of its draft's patients, whatever became of their other drafts. So did closing a draft whose patients had all been erased by other requests.

**Fix.** A draft that is submitted, or closed in that way, releases its patients from the registry's other drafts. A cancellation leaves alone those who still wait in another draft, so the order of the two decisions does not matter.

**Cost.** None is known. The registry is built from the trail at each start, so departures that were dropped come back with the upgrade.

**Tests.** `test_a_patient_in_two_drafts_waits_as_a_departure_if_either_is_approved` and `test_closing_a_draft_whose_patients_are_all_erased_ends_no_departure` in `tests/test_registries.py`.
