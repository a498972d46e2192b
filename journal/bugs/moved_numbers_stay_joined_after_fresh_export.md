# Two moved numbers stayed joined without a word once the series had started afresh

**How it showed.** A tester of the latest fixes found it. Two strangers' numbers moved from one chart to another, the operator started afresh from that full export, and the second chart then dropped both.
Each load had `--fhir-dropped-ids withdraw` and exited with 0, but erasing one stranger erased the other.

**Cause.** At the move, the first chart's list is left on the pair, since the export joins the two. [It is found later](withdraw_leaves_strangers_joined.md) only if that chart's old version is among the exports.
The command never asked whether two dropped identifiers were still one person.

**Fix.** After its withdrawals the command asks that of every two that the export does not join. It sends those rows once more with `through_first`, whose `still_linked` now speaks of the ids after the first.
If any are, it loads the records, names the Patients' lines, and exits with 4.

**Tests.** `fhir_increments::two_dropped_numbers_that_are_still_one_person_need_attention` in the federation tests. `two_dropped_numbers_stay_linked_if_another_list_has_joined_them` and `a_chart_that_is_corrected_in_two_steps_leaves_the_strangers_link` now expect 4 too.

**Cost.** One more ledger write for such a load. It also exits with 4 where a patient index rightly joins the two, since the command cannot tell whose list is right. `keep` ends that.
So it does for a link of an earlier release that would lead only to a draft.

**What remains.** The operator must withdraw the link, and until then one erasure takes both. If the second chart drops only one of the numbers, the load fails until that is done.
We wrote a fix that cancels the first chart's list at the move, and took it out again: [cancelling a pair's only list closes the pair](dropped_ids_withdraws_right_link.md), so the second chart's right list would be refused.
Cancelling after that list is sent would still close a pair that the export joins only by way of a merge. `fhir_increments::two_moved_numbers_are_parted_after_the_series_starts_afresh` is expected to fail.

What this page leaves open was closed when [a number on a chart became evidence](../decisions/a-number-is-evidence.md).
