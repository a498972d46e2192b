# A joined export that began with its log was refused

**Who found it.** A test of the fixes to series of exports, on c5c58c2f.

**How it showed.** A file made by `cat download/*.ndjson` stopped its series.

**The cause.** [Our first pass over logs](series_with_logs_alone_hides_a_missing_increment.md) demanded that every line be an event.

**The fix.** That pass ends at the first line that is none.

**The test.** `test_a_file_may_begin_with_its_log` in `tests/test_fhir_series.py`. It failed before the fix.
