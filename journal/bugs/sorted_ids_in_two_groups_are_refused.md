# Sorted ids in two groups were refused, even from Python

**How it showed.** An independent test of clients and connectors found it. A registry's sorted list of 60 ids like `1237 010180` was refused as having row numbers. The advice was to save it as CSV, which it was.

**Cause.** First groups that rise from each line to the next are taken for row numbers if a file has one column. The Python client wrote a list of ids as such a file.

**Fix.** The Python client adds an empty second column, so its ids keep their spaces, as they do in `erase`. The refusal of a file now says to end each line with a comma if the ids have these spaces.

**What else was weighed.** Taking such a file if it is long, or if its numbers have gaps. R's `write.table` writes the very same text for filtered rows with their row names, and misreading that would leave every patient unerased. So the file is still refused.

**Tests.** `test_sorted_ids_in_two_groups_are_no_row_numbers_in_python` in `tests/test_registries.py`.
