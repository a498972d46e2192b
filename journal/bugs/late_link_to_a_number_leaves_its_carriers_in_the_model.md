# A late link to a number left its carriers in no draft

**Who found it.** The test of all small histories.

**How it showed.** An erased chart was linked to a number that another chart carried. Only the number got a draft. It had no records, so the erasure could complete while the other chart stayed in the model.

**The cause.** A late link did not count as a chart's having the number.

**The fix.** Each carrier gets a draft of its own, if the link is an index's, or a feed's word on its own chart.

**The test.** `the_carriers_of_a_number_that_a_late_link_gives_the_patient_each_get_a_draft` in the leader's tests, which demanded the opposite before.
