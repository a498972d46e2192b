# An export ordered by patient passed without one of its files

**Found by** an outside test of exports.

**How it showed.** One of two files was missing, and one of 20 hours was stored with exit 0.

**The cause.** Files without a type were compared with the number of all files, notices among them, and their counts were never read.

**The fix.** [A download must be proved whole](../decisions/a-download-is-proved-whole.md). Such files are now matched like any others, with their counts.

**The test** is `the_manifest_is_compared_with_what_the_files_hold` in `crates/fhir/tests/hospitals/downloads.rs`, and the case itself in `a_file_of_notices_stands_for_no_file_of_patients` beside it.

**What it costs.** Nothing.
