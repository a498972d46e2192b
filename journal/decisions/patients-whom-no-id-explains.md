# How do records that no id explains leave the model?

**The problem.** The first releases stored a patient as a tab, `MRN-1` and a space. Only the hash is left, and [no search tries every padding](../bugs/records_under_an_untried_spelling_outlive_erasure.md). The erasure of `MRN-1` named the hospital as unsure, and the records stayed in the model.
Such a patient can be found only by elimination: once the hospital has named everyone it knows, whoever is left has an id that nobody will ever ask for.

**When has everyone been named?** No request of links shows that. The old script sent one link and expected an unnamed patient with a sound id to stay, which no rule can do while it drops the other. A site that took any link for the whole index would empty its model.
So the operator says it, with `tamsin missing --file everyone.txt --leave-out-others`. The command refuses a list of which the site holds nobody. The site refuses while records are missing, since a backup could bring back a patient whom it has passed over. Only an id that is spelt soundly explains a patient.

| how they leave | why not, or why |
|---|---|
| Delete their records | A list that lacks a year would destroy confirmed records. |
| Set them aside, as for a draft | Nothing saves who is set aside, and the hubs decide it. |
| A flag in the frame | It was our first plan. Any older backup would put the records back in the model. |
| Write them off | The ledger would remember, but `records_missing` would stay on, and the next write-off would take them back. |
| **A bit in the mark of a write-off** | The mark is in the ledger's seal, and a copy that lacks it is already read at each welcome. So an old backup leaves the model again before anything is trained. It needs no new event. |

The frame keeps such a patient's rows apart from those that training reads, as it does given-up hours. A load or a later list that names the patient clears the bit.

**What is left.** The bytes stay on the disk, so erasures go on naming the hospital as unsure until they are erased as written or given up.

**The tests.** `test_records_that_no_id_explains_leave_the_model_once_everyone_is_named` in `tests/test_earlier_records.py` takes the place of the script, with the same archive and erasures, and adds the list. It demands the very model of a twin that erased those records, also after an old backup is restored.
The test after it takes a patient back in both ways.
