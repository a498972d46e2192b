# An older export can undo a sex that only Patients corrected (open)

**Fixed since** by [having each stay remember its exports](../decisions/a-stay-remembers-its-exports.md). What follows is the earlier record.

**Who found it.** A second reader of a changed test.

**How it showed.** An export of Patients corrected a sex. The full export, loaded alone with `--fhir-replace`, put the old one back. So it is with an age, and with a start that only an export of Encounters has corrected.

**The cause.** A site keeps one time for a whole stay. [An export of Patients no longer sets it](export_of_patients_makes_old_results_the_newest.md), since old results then replaced newer ones.

**What else was weighed.** We built dating the stay by that correction, and [it brought retracted stays back](fresh_patients_let_an_old_export_undo_a_retraction.md) with no flag at all. Both of those bugs are worse. A fix needs a time of its own for these columns, in the route and in the store.

**The test.** [Its script](../../tests/known_bugs/fixed/older_export_undoes_a_sex_that_only_patients_corrected.py) was an expected failure until the fix.
