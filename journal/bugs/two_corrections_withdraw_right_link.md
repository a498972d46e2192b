# Correcting a chart in two steps withdrew a stranger's right link

**How it showed.** A tester of the latest fixes found it. Bea's chart had both of Ann's numbers. One increment corrected the first, and the next one the second, each with `--fhir-dropped-ids withdraw`.
Erasing Ann's national number was then complete, while her records stayed.

**Cause.** [The earlier fix](dropped_ids_withdraws_right_link.md) still withdrew outright each pair of a dropped identifier and a present one. After the first step, that was Ann's own pair.

**Fix.** Only the link to the Patient's own id is withdrawn. For every other pair, only the lists that name the Patient are cancelled. If another list still joins the dropped identifier to a present one, the command fails and says so.

**Test.** `fhir_increments::a_chart_that_is_corrected_in_two_steps_leaves_the_strangers_link` in the federation tests.

**Cost.** If the patient index has the same mistake as the chart had, its link must be withdrawn with `tamsin link --withdraw` before the load succeeds. So must a link that an earlier release marked as named by several lists.
