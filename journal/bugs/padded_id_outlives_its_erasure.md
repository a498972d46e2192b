# An id with outer spaces outlived its erasure

**How it showed.** `100234    ` from a `CHAR(10)` column was loaded. A list with the same bytes was complete and `not_found`, while the records were held.

**Cause.** Loads compared ids byte for byte, and the reader of lists trimmed each cell.

**Fix.** `is_padded` in `crates/records` is the one rule. Loads and FHIR imports refuse such an id. An erasure or a link takes it only if the ledger has it as held, linked or erased, so that ids from earlier releases stay erasable.
A list's cell with spaces names the trimmed id, and also the padded one if the ledger has that.

**Test.** `identifiers::an_id_with_outer_spaces_enters_nowhere` in the federation tests, and `an_id_with_outer_spaces_is_also_read_as_a_load_once_stored_it` in `crates/api`. `identifiers::an_id_that_was_stored_with_outer_spaces_stays_erasable` stores such ids beneath the API, and erases them.

**Cost.** A request with padded ids asks the hub one more question, and the reader of lists thereby tells whether a padded id is held. Records under a padded id can no longer be corrected or sent again.
[A later fix](trimmed_id_misses_padded_records.md) lets the id without its spaces reach them.
