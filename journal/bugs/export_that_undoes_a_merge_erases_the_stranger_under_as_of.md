# An export that undid a merge erased the stranger

**Found by.** An independent test of undated FHIR exports.

**How it showed.** One export took a stranger out of a duplicate chart, and merged that chart into an erased patient. Loading it erased him.

**The cause.** [An earlier fix](as_of_dates_no_chart_unless_patients_come_last.md) sent the charts with merges first, in a request of their own, ahead of his correction.

**The fix.** That request is gone. Each chart is sent once, and the hub gives it the time zero.

**The test.** [Its script](../../tests/known_bugs/fixed/export_that_undoes_a_merge_erases_the_stranger_under_as_of.py), which failed before the fix.
