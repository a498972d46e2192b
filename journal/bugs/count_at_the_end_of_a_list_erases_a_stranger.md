# A count at the end of a list erased a stranger

**Found by** an outside test of clients.

**How it showed.** A batch file of three ids ended with its count of rows, `0000003`. Patient 0000003 was erased for good, with exit 0.

**The cause.** A trailer was known only by its letters.

**The fix.** A first or last line is in doubt if it is a bare number that counts the lines, and every other number in the list is over ten times that count. So `1, 2, 3` is still a list of ids.

**The test** is `a_bare_count_of_rows_is_no_patient` in `crates/lists/src/margins.rs`.

**What is left.** If two batch files are joined, a record such as `TRL000002` in the middle is requested as a patient. It erases nobody, and is reported as `not_found`.
