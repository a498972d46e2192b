# A national number under its URI erased a contradicting stranger

**Who found it.** An outside test of persons, on release 0718e156.

**How it showed.** Three hospitals loaded FHIR exports with `--system URI=URI`, as the guide says. At the one that loaded first, Bob's number was mistyped on Anna's chart. Bob's request erased Anna for good, and left his own two charts in drafts.

**The cause.** A URI without a plain name counted for good as the numbering of the hospital that had declared it. Its numbers were therefore that hospital's word on its own patients, and nobody looked for a contradiction.

**The fix.** A system is nobody's own once it is confirmed, or once another hospital's charts or records use it. The site that first uses it declares that. The hubs read every stored chart and link in that light, so nothing has to be sent again.

**The test.** `test_a_system_that_another_hospital_uses_is_nobodys_own` and `test_records_under_a_charts_number_go_with_it_only_in_its_hospitals_own_system` in `tests/test_strangers.py`. `tests/test_earlier_drafts.py` has charts that 0718e156 stored.

**What it costs.** Records under a number of such a system wait in a draft when their chart is erased. A URI that was declared by hand, and that other hospitals used under 0718e156, becomes shared only with their next chart or load.
