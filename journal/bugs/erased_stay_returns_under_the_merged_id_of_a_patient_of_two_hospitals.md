# An erased stay returned under the merged id of its patient

**Who found it.** An outside test of persons, on release 0718e156.

**How it showed.** A stay was erased under an emergency number, which the hospital then merged into the patient's own. The next table stored the stay again, if another hospital had treated her too, if the merge named a national number, or if the chart had since dropped its merge.

**The cause.** A load took the patient's other ids from the preview of an erasure, which has only those that would be erased unseen.

**The fix.** A load asks for all the ids that anybody has linked with the patient's, or that this hospital has ever merged with it. The encounter's id is the proof there, so the wider search keeps no stranger's stay out.

**The test.** `test_an_erased_stay_stays_out_of_a_chart_that_was_ever_merged_with_its_own` in `tests/test_erased_stay_stays_out.py`.
