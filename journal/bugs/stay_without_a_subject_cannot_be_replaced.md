# A stay without a subject could not be replaced

**Who found it.** A test of the fixes to series of exports, on c5c58c2f.

**How it showed.** Its correction needed both `--fhir-partial` and `--fhir-replace`, which excluded each other.

**The cause.** [Our fix for such stays](stay_without_a_subject_is_stored_under_a_stranger.md) used a flag that was meant for missing results.

**The fix.** The two flags are refused together only if results may be missing.

**The test.** `test_a_stay_without_a_subject_needs_the_operators_word` in `tests/test_fhir_series.py`. It failed before the fix.
