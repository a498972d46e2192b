# A load with an unclaimed number was applied in part

**Who found it.** A test of the clients and connectors, on 84abcf5a.

**How it showed.** One row of a table was under a number that had been erased with a chart. The command and the Python client stored the pieces before that row, and were then refused.

**The cause.** Only the hubs know of [this refusal](true_owner_of_mistyped_number_is_suppressed.md), and no check asked them.

**The fix.** `check_only` asks the hubs about the patients whom the site does not hold. The command first sends each patient's first record that way.

**What it costs.** One more question to the leader for each piece with new patients, and one record in the command's memory for each patient. An erasure that comes between the check and the load can still refuse a later piece, and so can such a number as a FHIR Patient's own id. The command then says that the load is unfinished.

**The test.** `test_a_load_stores_nothing_if_one_id_is_an_erased_patients_unclaimed_number` in `tests/test_whose_stays.py`. It failed before the fix.
