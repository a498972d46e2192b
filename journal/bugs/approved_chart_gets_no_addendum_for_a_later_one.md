# An approved chart's erasure got no addendum when another chart of its patient was approved

**Found by.** An outside test of 0718e156, as [a lead](../reviews/outside-tests-of-0718e156.md). A scripted test then showed it.

**How it showed.** A patient was erased. A late chart of hers was approved, and its erasure completed. When a second late chart was approved, the first request got an addendum for its holder, but the first chart's erasure did not. It went on saying that nothing was left to do, although its certificate named that holder.

**The cause.** Addenda went to the purged erasures that the approval lists as its person. An approval lists the patient's first request, and not the charts that earlier approvals have joined to it.

**The fix.** They go to every purged erasure that links, crossed numbers or approvals join to that person, which is also whom a certificate names (`amend_those_purged`).

**The test.** `an_approved_charts_erasure_gets_an_addendum_when_another_chart_of_its_patient_is_approved` in the leader's tests.

**What it costs.** Such an approval walks the person's links once more. This is an effect of the fourth vocabulary only.
