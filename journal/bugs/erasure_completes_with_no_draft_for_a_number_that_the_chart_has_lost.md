# An erasure completed with no draft for a number that the chart had lost

**Who found it.** An outside test of persons, on release 0718e156.

**How it showed.** Anna's number was reissued, and only one of her two hospitals knew. Her request there was complete, with no draft, while her other chart stayed in the model.

**The cause.** The leader looked for other charts only under the numbers that the erased chart had now.

**The fix.** One function finds every chart that a present or former number connects, for a request, a preview, a late chart, a recovery and the upgrade. The upgrade runs it over all earlier erasures.

**The test.** `small_histories` in `crates/hub-rules`, and `tests/test_earlier_drafts.py` for an erasure that 0718e156 completed.

**What it costs.** If a patient once had a stranger's number by mistake, that stranger's charts wait in drafts. They keep nothing open if they contradict hers.
