# Labels from a pipe hung or refused the load

**Found by** an independent test of the fixes for files and calls.

**How it showed.** With `--fhir-labels /dev/stdin`, sound labels were refused. With a named pipe the command waited for ever.

**The cause.** The new check of a hospital's column read the file, and the import then opened it again.

**The fix.** The file is read once, and both see the same bytes.

**The cost, and what is left.** None.

**The test.** `test_an_older_export_does_not_undo_the_correction_of_a_date` in `tests/test_admission_dates.py` now gives its labels through a pipe.
