# Taking a label back with `--as-of` restores an undone merge

**Found by.** A test of FHIR exports, on 50c21acd.

**How it showed.** An undated export had a mistaken merge, which a dated chart undid. The export was loaded again to take a label back, with the present time as `--as-of`. The merge came back, and an erasure took a stranger.

**The cause.** That flag gives both the labels and the undated charts their time.

**What was weighed.** We could ignore a time that is later than the file's own. A nightly job's charts would then have no time, and an old export that is unpacked again would overrule them.

**The fix.** The command marks such charts with `is_time_assumed`. That time orders a chart, but a number or a merge that the chart has lost stays a former one, and leads to a draft. The site tells the hub by naming the chart's own id a second time, so the messages keep their form.

**The cost.** A merge that is rightly made again in an undated export leads to a draft, and so does a corrected sex or date of birth, until the chart comes with a time of its own. A site of d5d8d780 refuses the field, and a leading hub of that release ignores the mark.

**What is left.** An old export that is first loaded with a later time adds a merge that the ledger has never seen, since nothing tells that from a new one. A correction that is dated before the assumed time still counts as outdated.

**The test.** `test_the_labels_time_brings_back_an_undone_merge_only_as_a_draft` in `tests/test_fhir_series.py` and two tests in `crates/protocol/tests/leader/chart_versions.rs` failed without the fix. [The script](../../tests/known_bugs/fixed/label_taken_back_with_as_of_restores_an_undone_merge.py) passes.
