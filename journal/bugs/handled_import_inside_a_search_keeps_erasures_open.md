# A handled import inside a search kept erasures open

**Found by.** An independent test of ad13f11f.

**How it showed.** A step of a scikit-learn search did without an optional library, and raised on what erasures had left. It was tried again for ever.

**Cause.** A search quotes whole tracebacks, and the worker found the handled error's name in that text.

**Fix.** The worker passes over a quoted `ImportError` that was handled, and over errors' names in quoted lines of source. [The made-up rows](passing_import_error_is_blamed_on_the_records.md) then decide.

**Test.** `test_a_handled_import_that_a_search_quotes_is_no_fault_of_the_machine` was seen to fail first.
