# A stay that moved with new values outlived its erasure

**Found by** an outside test of stays.

**How it showed.** A source moved a stay to the right patient, and corrected a pulse. Her erasure completed with no draft, and the wrong patient's copy stayed in the model, unless the hospital had set `unique_encounter_ids`.

**The cause.** Two stays were taken for one only by their values. Even with that setting, `v-100` and `V-0100` passed for other ids than `V-100`.

**The fix.** [A site sees from its own stays whether its ids are unique](../decisions/ids-that-seem-unique.md). If so, a second copy is reported, and gets a draft when either patient is erased.

**The test** is `test_a_stay_that_was_corrected_as_it_moved_gets_a_draft_if_ids_seem_unique` in `tests/test_duplicated_stays.py`.

**What it costs.** One more hash for each stay, on disk and in the index.
