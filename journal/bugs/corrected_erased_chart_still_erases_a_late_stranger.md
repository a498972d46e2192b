# Corrected erased chart still erases a late stranger

**Who found it.** An independent test of the second fixes for charts and drafts.

**How it showed.** A clerk has copied Bob's national number, date of birth and sex onto Anna's chart, by picking the wrong line of a register. Anna is erased. Her hospital then corrects her chart with a later `updated_at`: it has her own date and sex, and no longer that number. Afterwards another hospital's admin sends Bob's chart. The hubs compare it with the version that was corrected, and he is erased at once and for good, with no draft.

**The cause, as its finder read it.** It breaks promise 106 (a number that a chart has lost is never crossed) and promise 126 (only the newest version counts). The cause is in `assert_chart` (crates/protocol/src/hub/asserting.rs). For an erased chart it skips every number that is erased too, so such a number never becomes former and its traits never change. It would be right to mark it as former, so that the late chart waits in a draft. Release d5d8d780 has it too.

**The fix.** A later version of an erased chart now takes back its erased numbers too, and a sex or date that it states differently confirms nobody any more. A late chart with a number that an erased chart has lost waits in a draft, unless another erased chart still has the number and agrees with it.

We first let a later version bring such a number back, as it does on any other chart. The simulator showed that this changed what an earlier request had crossed, and opened a complete erasure again. Between two erased identifiers, a chart therefore only takes back.

**What it costs.** If a hospital empties the chart of an erased patient, that patient's late charts need an officer.

**The test.** `erased_charts::a_late_chart_matches_nothing_that_a_correction_of_the_erased_one_has_taken_back` in `crates/protocol/tests/leader`.
