# A wrapped import inside a search kept erasures open

**Found by.** An independent test of 2e730a58.

**How it showed.** [As before](handled_import_inside_a_search_keeps_erasures_open.md), if a helper had raised the handled `ImportError` from another.

**Cause.** The worker passed over only one line of the quoted error, and found the one behind it.

**Fix.** In each fit's report, it passes over all that led to such an error.

**Test.** The last check of `test_a_handled_import_that_a_search_quotes_is_no_fault_of_the_machine`. It was run only with the fix.
