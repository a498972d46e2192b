# A refused frame was loaded in part

**How it showed.** An independent test of the journal's and the documents' own admissions found it. The last of 100,010 records had the label 2. `Client.load` raised, but 100,000 records were stored.

**Cause.** The client checked a large frame only for conflicting keys.

**Fix.** The site [checks every piece](refused_charts_are_kept_and_erase.md) before the first is stored. The error names the frame's own row.

**Cost.** A frame of over 100,000 rows is sent and parsed twice.

**Tests.** `test_a_frame_that_goes_in_pieces_is_judged_as_one` in `tests/test_python_package.py`, which had demanded the partial load.
