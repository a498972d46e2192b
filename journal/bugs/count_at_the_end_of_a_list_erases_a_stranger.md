# A count at the end of a list erased a stranger

**Found by** an outside test of clients.

**How it showed.** A batch file of three ids ended with its count of rows, `0000003`. Patient 0000003 was erased for good, with exit 0.

**The cause.** A trailer was known only by its letters.

**The fix.** A first or last line is in doubt if it is a bare number that counts the lines, unless the line beside it has a number within twenty of it. So `1, 2, 3` is still a list of ids.

Our first rule demanded that every other number be over ten times the count. An outside test of the fix showed that it missed lists whose ids have letters, and long lists of a hospital that numbers its charts from 1.

**The test** is `a_bare_count_of_rows_is_no_patient` in `crates/lists/src/margins.rs`.

**What is left.** If two batch files are joined, a record such as `TRL000002` in the middle is requested as a patient. It erases nobody, and is reported as `not_found`.
