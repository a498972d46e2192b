# A restored erasure dropped the records of a number's true owner

**Found by.** An independent test of restores and recoveries.

**How it showed.** A patient was erased with a number that her chart had by mistake. Every node was then restored, and the site asked for the erasure again. A load of the true owner's records, which had got 422, now got 200 and was dropped.

**The cause.** The site asked for each linked identifier by name.

**The fix.** It first asks for the others, and lets each take along those linked identifiers that the trail shows as erased (`api/src/routes/lost_requests.rs`).

If the ledger has lost the chart too, nothing leads to the number. The site then has it erased as one that nobody asked for (`ErasureOrder::unasked`), unless records lay under it or a link in the trail names it. Leaving it out would let an erased patient's records back in.

**The cost.** If only another hospital's lost link had joined such an id to the patient, a load under it gets 422 where it used to be suppressed, until somebody asks for that id.

**The test.** `test_a_restored_erasure_does_not_ask_for_a_mistyped_number_by_name`.
