# The first proof of a download had six faults

**Found by** an outside test of [the new reader](../decisions/a-download-is-proved-whole.md), within an hour of its writing. None was released. Our own test of failed downloads had varied what the client did, and never how the server spelt or repeated things.

| how it showed | the cause | the fix |
|---|---|---|
| A file that was cut to 3 of its 20 results loaded, and could replace confirmed hours. | Beside a manifest without counts, the log's counts were not read. | The files must match both. |
| A night of which no byte had arrived loaded, and its retraction was lost. | `curl URL > FILE` leaves an empty file, which stood for a listed one. | If all files are empty, a log or a count must show that they should be. |
| An empty `1.Condition.ndjson` stood for a missing `1.Observation.ndjson`. | Names were compared up to their first point. | They are compared up to their ending. |
| HAPI's `_typePostFetchFilterUrl` chose results by their time, and the stay loaded without its first hours. | Only `_typeFilter` was read for searches. | Any parameter whose value is a search is. |
| A whole export was refused if its manifest wrote `%24export` and its log `$export`. | A Group's path was compared as written. | It is decoded first. |
| A whole export was refused if two files began with the same Location. | The second was taken for a copy. | Locations may repeat, and so may Patients and Encounters if the counts agree. |

**The tests** are in `crates/fhir/tests/hospitals/downloads.rs`, from `an_empty_file_stands_only_for_one_that_it_is_named_after` on, and `a_request_that_may_cut_through_a_stay_is_partial` in `series.rs` beside it.

**What it costs.** A server that lists empty files on a quiet night, without counts, needs a client that keeps a log. One empty file among others that arrived is still believed, since honest servers leave the same bytes.
