# A list of numbers in two groups was refused

**Who found it.** An independent test of clients and connectors. The fix for [row numbers](list_with_row_numbers_erases_nobody.md) had brought the bug in.

**How it showed.** Every line of a list with ids such as `1237 010180` was refused as a row number before an id.

**The cause.** Each line was judged alone, and alone the two cannot be told apart.

**The fix.** The list is judged as a whole. Its first groups belong to the ids if all have the same three or more digits' width, and they do not rise from every line to the next, as the row numbers of a filtered table do.

**What else was weighed.** Quotes would be better evidence, but the CSV library does not say which cells had them.

**What it costs.** A short list whose first groups happen to rise is still refused, and its ids must then be written as `SYSTEM|VALUE`. A shuffled printout whose row numbers all have one width passes, and erases nobody.

**The test.** `ids_in_two_groups_are_told_from_row_numbers` in `crates/api`.
