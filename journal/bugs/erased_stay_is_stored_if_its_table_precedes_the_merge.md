# An erased stay was stored if its table preceded the merge

**Found by.** It was left open by [the fix for the other order](erased_stay_returns_under_the_merged_id_of_a_patient_of_two_hospitals.md).

**How it showed.** A stay was erased under an emergency number. The next table had it under the patient's own number, and only then were the two charts merged. The copy stayed in the model, and nobody was told.

**The cause.** A stay's id is a hash of its encounter's id together with its patient. The encounter's id is at hand only during a load or a request, so the merge had nothing to compare.

**The fix.** The audit trail keeps a hash of the encounter's id alone, and notes each later stay that has it. When the two patients turn out to be one, that stay [leaves the model and gets a draft](../decisions/an-erased-stay-under-a-linked-id.md).

**The tests.** `tests/test_returned_stays.py`, and [the script](../../tests/known_bugs/fixed/erased_stay_is_stored_if_its_table_precedes_the_merge.py). The script had demanded that the merge itself remove the records.
A chart erases nothing, so it now demands that the merge take them out of the model, and that approving the draft remove them.

**The cost.** The copy is on the disk until an officer decides. A stay's erasure adds a line to the trail, and a site that has erased stays makes two hashes and two lookups for each stay that it is sent.
