# Two headers or trailers were erased as patients

**Found by** an independent test of lists.

**How it showed.** A batch file had two header records and two trailer records around one patient. All five lines were taken for patients.

**The cause.** A line passed if its neighbour began with the same letters.

**The fix.** Two lines with the same mark at an end of the list are compared with the third.

**What is left.** A lone line and a line in the middle are taken for ids, since a long list of ids with three letters has true ones like `TRL4821`.

**The test.** `a_header_or_a_trailer_record_is_no_patient` in `crates/api/src/list/tests.rs`. Only the bug's script was seen to fail.
