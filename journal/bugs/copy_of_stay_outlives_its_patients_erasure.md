# A copy of a stay outlived its patient's erasure

**Found by** an independent test of the journal's and the documents' own admissions.

**How it showed.** A stay was charted on the wrong patient. The source moved it and corrected its first reading. The next table stored it again without a remark, and the right patient's erasure left the first copy.

**The cause.** A copy was known only by an identical first hour, and nothing followed from it at an erasure.

**The fix.** A stay is also known by three runs of three later hours, without age and sex, which change when it moves. The trail notes each pair of copies as `stays_duplicated`. When either patient is erased, at any hospital, the site opens a draft of the other copy (`office/src/duplicates.rs`).

**What else was weighed.** The first try let a shorter run count. The existing test of innocent ids failed, since its strangers share one reading. To erase the copy outright would take a stay from its true owner whenever the wrong patient asks.

**The cost, and what is left.** The copy stays in the model until the draft is approved, and the patient's erasure does not wait for that. A pair is noted only once a load has sent one of the two to this release. A copy that was removed since still causes a draft. Ids of under three digits are not compared.

**The test.** `test_a_copy_with_another_first_hour_gets_a_draft_when_either_patient_is_erased`.
