# Suspects among risks, scores and proofs

| suspicion | verdict |
|---|---|
| `trees.py` with `--no-base`, at a hospital with no septic patient, serves 5e-17 with no warning. | **Real, and fixed for those trees.** A member is now left out and named unless some of its risks on the probe are above 1e-12. Without a base the prediction is then refused. `unruly::risks_of_0_and_1_do_not_vouch_for_an_export_but_very_low_ones_do` shows it. A learner that gives a less extreme risk after seeing no septic hour is [served with a warning](../bugs/model_without_sepsis_is_served.md). |
| A removed hospital answers 403 for its contributions, so versions that were served cannot be traced. | **Real, and fixed.** It answers for them again, and so does every member, since it may be switched off. `membership::a_removed_hospital_stops_serving_and_its_erasures_wait_for_it` shows it. |
| A removed hospital answers 403 to an audit. | **True, and [fixed](../bugs/removed_hospital_cannot_be_audited.md).** |
| A hospital with no records of its own is 1.35 points below a pooled model. | **Not measured again.** [The model card](../../docs/model-card.md#where-it-fails) reports 1.4. The promise is of a full retraining of the federation, which gives that hospital the same bits. |

The guide's `tamsin verify proofs/*.json` failed as soon as the folder had two files. The command now takes several, and fails if any does:
`certificates::verify_takes_several_files_and_fails_if_any_of_them_does`.
