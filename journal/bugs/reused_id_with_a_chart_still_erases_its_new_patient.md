# A reused id erased its new patient although her chart was sent

**Who found it.** A test of the fixes to drafts and learners, on c5c58c2f.

**How it showed.** The new patient is erased with no draft if the erased chart had only a sex, if the new chart has a merge and neither a time nor a date of birth, or if d5d8d780 took both charts.

**The cause.** By reading, `traits_after_erasure` drops an added date without a dispute, `keep_traits` lends an undated version the stored date, and d5d8d780 kept no sign of the second chart.

**The fix.** An erased chart is in dispute once it gains any trait, unless its date of birth is known to be the erased patient's. An undated version of an erased chart no longer borrows the stored traits.

**The cost.** A late link or merge of such a chart needs an officer, even if the chart is still the erased patient's.

**What is left.** If d5d8d780 took both charts, the ledger has no sign of the second. That is [the case without a chart](erased_id_is_given_to_a_stranger.md), until the hospital sends its charts again. The changelog now asks for that.

**The test.** Two in `plain_matches` of `crates/protocol/tests/leader`, which were not run without the fix. [The script](../../tests/known_bugs/fixed/reused_id_with_a_chart_still_erases_its_new_patient.py) failed before it.
