# A stranger's late chart was erased by a linked number

**Who found it.** An independent test of the core under faults.

**How it showed.** A man's chart came with the number that an index had linked to an erased woman. Its sender could erase, and he was erased at once.

**The cause.** The search from the erased number did not look at the charts that were erased with it.

**The fix.** It starts with all that the erased person's charts asserted.

**What else was weighed.** Leaving every late chart to an officer would also stop the true matches that need none.

**The test.** `strangers::a_late_chart_is_judged_against_the_chart_that_a_link_gave_its_number` in `crates/protocol/tests/leader`.
