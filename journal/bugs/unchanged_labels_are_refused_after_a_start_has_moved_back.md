# Unchanged labels were refused after a stay's start had moved back

**Found by** an independent test of series of FHIR exports.

**How it showed.** An export corrected a stay's start, and a later one undid that. The stay was refused as outdated, although its onset of sepsis had never changed.

**The cause.** A site knows old labels by their first septic hour, and hours count from the start.

**The fix.** Each earlier version of an hour is sent with the label that the present onset gave it. If those include the stored labels, the labels have only moved with their values.

**What is left.** If none of the hours concerned changes a value, the load still needs `--as-of`.

**The test.** `test_unchanged_labels_follow_a_start_that_moves_back` in `tests/test_fhir_series.py`, which was seen to fail.
