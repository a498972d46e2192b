# An hour that was emptied before a fresh start refuses the new series

**Fixed since** by [having each stay remember its exports](../decisions/a-stay-remembers-its-exports.md). What follows is the earlier record.

**Found by** an independent test of series of FHIR exports.

**How it showed.** A wrong pulse was retracted, and the hospital started afresh. An increment then had the right pulse for that hour, and the stay was refused until `--fhir-replace` was passed.

**The cause.** An emptied cell keeps the former series' count of versions.

**It is open.** We tried restarting that count at a dated replacement, and the script then passed. But the former full export, with a later increment of other results, [brought the retracted pulse back](fresh_start_lets_the_former_series_undo_a_correction.md). That is worse than a refusal, so we left it out. The site would have to be told as of when the stay is whole, beside its newest time. We have not built that.

**The test.** [An expected failure](../../tests/known_bugs/fixed/hour_emptied_before_a_fresh_start_refuses_the_new_series.py).
