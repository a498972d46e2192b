# `--as-of` dated no chart unless the Patients came last

**Found by.** A test of FHIR exports, on 50c21acd.

**How it showed.** A job named the files of each export one by one, with `--as-of`. An old export was loaded again, an undone merge came back, and an erasure took a stranger.

**The cause.** Without a manifest, each named file is an export, and [the flag dates only the last one's charts](as_of_of_a_series_makes_an_old_merge_the_newest.md).

**The fix.** Nothing shows whether such files are one export or a series. So under that flag, the command first sends each chart that it cannot date with a time before all others. No undated version can then bring back what the chart loses. The command also says to name the folder.

**The cost.** Those charts are sent twice. Until a dated version comes, a merge that is rightly made again leads to a draft, and so does a corrected date of birth.

**What is left.** Such files still have no order. An old export that is first loaded after a newer one adds its merge.

**The test.** `test_an_old_chart_that_the_stated_time_does_not_date_brings_back_no_merge` in `tests/test_fhir_series.py`. It failed before the fix.
