# `--fhir-replace` refuses the newest of separate exports of results (open)

**Fixed since** by [having each stay remember its exports](../decisions/a-stay-remembers-its-exports.md). What follows is the earlier record.

**Found by** an independent test of series of FHIR exports.

**How it showed.** Vital signs and laboratory results were exported apart, and loaded. The same vital signs with a newer laboratory export were refused under `--fhir-replace`.

**The cause.** A site keeps one time for a stay, that of its newest export. A replacement counts only as of its oldest.

**What was weighed.** Judging the replacement by its newest export [removes confirmed results](narrow_increment_makes_an_old_full_export_the_newest.md). A site would have to keep a time for each selection, which we have not built. The refusal now says to export the results again under each filter, which ends it.

**The test.** [Its script](../../tests/known_bugs/fixed/replacement_refuses_separate_exports_of_results.py) was an expected failure until the fix.
