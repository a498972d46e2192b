# An id without its spaces misses records that were stored with them

**Open.** It concerns only records that an earlier release stored under an id with outer spaces.

**How it showed.** That release stored `A5  `. After the upgrade such ids are refused, so the export was mended, and `A5` was loaded. Erasing `A5` was complete, and the rows of `A5  ` were still held.
Likewise `tamsin link` drops the spaces of a cell, so an index with the very bytes that were loaded does not link those records.

**Cause.** A site keeps only keyed hashes of ids, so it cannot find which of them had spaces, or what they would be without.

**Why it is not fixed.** The ids cannot be rewritten, for that reason. Guessing would take over a hundred further hashes and questions to the hub for each id of each erasure, and would still miss spaces on both sides, tabs and invisible characters. That was not tried.

**Meanwhile.** Take the ids from the export that was loaded, and link each to its spelling without spaces, with `POST /v1/links` or the Python client. A link to a patient who is erased already erases the old rows too.

**Test.** `identifiers::erasing_an_id_reaches_the_records_that_were_stored_with_spaces_around_it` in the federation tests is expected to fail.
