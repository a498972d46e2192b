# Suspected bugs in identifiers and loads

| suspicion | verdict |
|---|---|
| Two Patients with a `refer` link to `Patient/null` become one person. | Real, and fixed. A referral to a placeholder is left out and counted, and a merge to one refuses the export. See `a_link_to_a_placeholder_or_a_relative_joins_nobody` in `crates/fhir`. |
| `/v1/stays` takes an encounter that `/v1/records` has stored under another patient. | True by reading, and no bug. In `/v1/records` an encounter's id is unique only for its patient, and every `.psv` file has the encounter `1`, so the same id does not show the same stay. [The reference](../../docs/reference/records.md#whole-stays) said so, and the route's description now does too. |
| `tamsin load FOLDER` passes over `.csv.gz` files and linked folders in silence, and exits with 0 after skipping misnamed files. | Real, and fixed. Links are followed, an archive refuses the folder, and a file that is left over makes the command exit with 4. See `identifiers::a_load_passes_over_no_file_of_records_in_silence`. |
| Python's `wait` returns while `unfinished` is not empty. | Real, and fixed: it waits as `tamsin erase` does. See `test_the_python_client_waits_for_a_linked_identifier_that_is_still_being_erased`. |
