# A repeat at another hospital reopened the cancelled draft of a later chart

**Found by.** An outside test of [the fix for repeats](repeat_under_the_same_case_reopens_a_cancelled_draft.md).

**How it showed.** A number was erased under a case. A stranger's chart came later with that number, and its draft was cancelled. The same request at another hospital opened the draft again.

**The cause.** The ledger noted a case only if the number left a chart at that time. We had thought that the alternative was a note for each id, which would slow every storm.

**The fix.** All requests of one call share a position, so one row gives the case of them all (`Event::Case`). A later request for an erased id, under a new case, is noted for that id, unless its call names over 64 such ids.

**The tests.** `a_repeat_elsewhere_opens_no_cancelled_draft_of_a_chart_that_came_after_the_request` in the leader's tests, and [the script](../../tests/known_bugs/fixed/repeat_elsewhere_reopens_a_later_charts_draft.py).

**What it costs.** About 20 bytes for each call that has a reference. The hubs see its keyed hash.

**What is left.** The keepers have no copy of that row, and a long list of ids that were erased already notes no case. In either event the first repeat at another hospital still opens such a draft once. That errs on the safe side, since nobody is erased by it.
