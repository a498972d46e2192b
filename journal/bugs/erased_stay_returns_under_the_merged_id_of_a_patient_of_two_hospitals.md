# An erased stay returned under the merged id of its patient

**Who found it.** An outside test of persons, on release 0718e156.

**How it showed.** A stay was erased under an emergency number, which the hospital then merged into the patient's own. The next table stored the stay again, if another hospital had treated her too, if the merge named a national number, or if the chart had since dropped its merge.

**The cause.** A load took the patient's other ids from the preview of an erasure, which has only those that would be erased unseen.

**The fix.** A load asks for all the ids that anybody has linked with the patient's, or that this hospital has ever merged with it. The first version searched too widely, and [kept a stranger's stay out](corrected_number_keeps_a_strangers_stay_out.md).

**The test.** `test_an_erased_stay_stays_out_of_a_chart_that_was_ever_merged_with_its_own` in `tests/test_erased_stay_stays_out.py`.

**What was left.** If the table came before the merge, the copy [stayed in the model](erased_stay_is_stored_if_its_table_precedes_the_merge.md).
