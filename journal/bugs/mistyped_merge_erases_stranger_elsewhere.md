# A mistyped merge erased a stranger at another hospital

**Who found it.** An independent test of leads from a review of the design.

**How it showed.** A chart was merged with a national number by a typing error. The man whom an index had linked to that number was erased with it.

**The cause.** A merge was doubted only if another hospital's chart carried the number and contradicted it.

**The fix.** A hospital's merge of two of its own charts is followed as before. Any other is a draft if it leads to a chart that contradicts it or cannot be compared with it.

**What else was weighed.** Doubting every merge of charts that differ would stop the commonest merge, that of an unknown patient's chart with a made-up date of birth. The first fix doubted such a merge if it named the other chart by a national number. That was taken back, since FHIR servers name merged charts in just that way.

**What it costs.** A merge by a number that only a link explains needs an officer. A mistyped merge that hits another chart of the same hospital is still followed.

**The test.** `charts::a_merge_by_a_shared_number_reaches_no_chart_that_may_contradict_it` in `crates/protocol/tests/leader`.
