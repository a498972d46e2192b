# `--as-of` dated no chart unless the Patients came last

**Found by.** A test of FHIR exports, on 50c21acd.

**How it showed.** A job named the files of each export one by one, with `--as-of`. An old export was loaded again, an undone merge came back, and an erasure took a stranger.

**The cause.** Without a manifest, each named file is an export, and [the flag dates only the last one's charts](as_of_of_a_series_makes_an_old_merge_the_newest.md).

**The fix.** Nothing shows whether such files are one export or a series. So under that flag, each chart that the command cannot date gets a time before all others. Sending those first, in a request of their own, [erased a stranger](export_that_undoes_a_merge_erases_the_stranger_under_as_of.md), so the hub now gives them that time. No undated version can then bring back what the chart loses. The command also says to name the folder.

**The cost.** Until a dated version comes, a merge that is rightly made again leads to a draft, and so does a corrected date of birth.

**What is left.** Such files still have no order. An old export that is first loaded after a newer one adds its merge.

**The test.** `test_an_old_chart_that_the_stated_time_does_not_date_brings_back_no_merge` in `tests/test_fhir_series.py`. It failed before the fix.
That time must not show which of two charts had a number first. A test in `crates/protocol/tests/leader/strangers.rs` checks this, and failed with that rule taken out.
