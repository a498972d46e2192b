# Verdicts on the known faults of the model and its workers

These are the faults that our own pages admitted at d5d8d780, and the leads that the independent tests left. "From reading" means that nothing was run for the verdict.

## The model

| fault | verdict |
|---|---|
| A storm drops the members, and risks are served far worse. | **Fixed:** a site [refuses by default](../bugs/storm_loses_accuracy_silently.md#the-default-is-to-refuse). That includes [retraining at one other hospital](../bugs/retraining_at_one_hospital_costs_the_others_a_point.md). It also holds [without a base](../bugs/without_a_base_a_storm_elsewhere_costs_many_points_unrefused.md). It holds [at a site that starts meanwhile](../bugs/site_that_starts_in_a_storm_without_a_base_answers_poorly.md) too. What one hospital lacks for other reasons is **open**, with an expected failure. |
| The default weight makes a model worse than its base. | [**Fixed** for `mlp` and new Python learners](../bugs/default_weight_is_worse_than_the_base.md). A learner in service keeps its weight, and only a weight of 0 is sure to do no harm. |
| The default layout is far below pooled training. | [**Open**](../bugs/default_layout_is_over_a_point_below_pooled_training.md) after an attempt, with an expected failure. |
| A hospital without records, and 400 tiny hospitals, are below pooled training. | [**Open**](../bugs/default_layout_is_over_a_point_below_pooled_training.md) after an attempt. It has no script, since it shows only on the real records. Each gets the bits of a full retrain of its federation. |
| Wrong units or labels that come by HTTP move every hospital's risks. | [**Fixed**](../bugs/implausible_http_load_moves_every_hospitals_risks.md) for gross faults in requests of 4,000 records or more. |
| Shuffled labels, some wrong units, further columns and small loads pass that check. | **A stated limit.** Such values are possible, and a check that refused them would refuse honest records. The model is the exact one of the records that were sent. |
| No erasure reaches a standby, and its checks miss some of the federation's patients. | [**Fixed**](../bugs/standby_serves_patient_erased_elsewhere.md) where the site can ask the ledger, also under [another hospital's numbering](../bugs/standby_misses_its_patient_under_local_ids.md). So is [a later newcomer's](../bugs/standby_misses_its_patient_at_a_newcomer.md). It is **a stated limit** for altered records under other ids, a copied `standby.json`, and a site that is cut off before it has asked. Nothing ties altered records to a patient. |
| A layout or a candidate takes over with members that its site leaves out. | [**Fixed**](../bugs/erasure_lets_a_failed_layout_or_candidate_take_over.md). So is [a candidate with which the site could not answer](../bugs/candidate_that_drops_the_base_is_ready_without_any_member.md). |
| A switch does not check readiness when it is approved. | [**Fixed.**](../bugs/switch_is_approved_when_no_longer_ready.md) |
| Under serving while retraining, a member outlasts its time if a restarted leader's wall clock is slow, or at a cut-off site if that time is very short. | [**Fixed**](../bugs/member_outlasts_its_time_under_a_slow_clock.md), also [if the holder was restarted too](../bugs/member_outlasts_its_time_when_hub_and_holder_restart.md). The cut-off site is **a stated limit**: promise 18 allows it one lease and 11 s. |
| With that time set under 190 s, leases shrink near the limit. | **A stated limit,** from reading. A shorter lease is what keeps the approved time, and it refuses and gives no wrong answer. |
| Under serving while retraining, a stay's erasure stops its member at once. | **A stated limit,** from reading. The site now refuses while too many are out, so it costs predictions and not accuracy. |
| An export that differs from its learner only off the probe's hours is served. | [**Fixed**](../bugs/listed_pipeline_serves_other_risks.md) for the scikit-learn steps that are known to differ. For an author's own export it is **a stated limit**: no finite probe can show that two programs agree, and promise 192 speaks of the probe. |
| One erasure changes 4 to 15% of the alerts, since all noise is drawn anew. | **A stated limit.** It breaks no promise, and noise that stayed the same would show the erased patient in the difference. |
| A Python member that stays at home gives other bits on another kind of processor. | **A stated limit,** which was not run. Only its own hospital serves such a member, and [the guarantees](../../docs/guarantees.md#what-they-assume) assume that it keeps to one kind of processor, as they did at d5d8d780. The risks differ by rounding, within the bound that each member must keep on the probe. |
| Without a base, a storm's fence waits for members on narrow links, and predictions are refused once every member is tainted. | **Open,** with an expected failure. The site has nothing clean to answer from, so it uses up the old version's lease, and then refuses. That is within the time of promise 18. A prompt fence would only begin the refusal sooner. |
| A hospital that withholds a listed member keeps the others from being `settled`. | **A stated limit,** and what promise 79 says: `settled` is rightly false, since a member is missing. Erasures complete, and one such hospital prolongs a refusal by ten seconds at most; `members_apart` tests both. |
| A candidate is never ready while a shard is erased from faster than it trains. | **A stated limit,** from reading. The old model serves meanwhile, and `--force` ends the wait. |
| A hospital that has a patient's records can tell from the versions that the patient was erased, and shared members have no noise. | **A stated limit.** Promise 163 hides a stay only for the default learner at a large hospital, and promise 162 warns a small one. Hiding it in members needs noise in training, which is a new learner. [The measurements](../../docs/differencing.md) stand. |
| A plan and an invitation that are approved at the same moment are each checked without the other, so members are trimmed. | [**Fixed.**](../bugs/plan_and_invitation_at_once_pass_the_budget.md) |
| Two invitations to the last place both pass. | [**Fixed.**](../bugs/two_invitations_at_once_pass_the_budget.md) |
| A learner's killed child costs a member. | [**Fixed**](../bugs/killed_helper_is_blamed_on_the_records.md). |
| Leads: answers lack `partial_model` around a hospital's joining, and a federation has another count of shards than its twin. | [**Fixed.**](../bugs/empty_hospitals_shards_are_counted.md) |
| Lead: a shuffled `cv=` splitter is not seeded. | **Fixed** with [the searches](../bugs/search_over_estimators_is_not_exact.md). `tests/test_sklearn.py` has that case. |
| Lead: a queued batch may set a chart aside before its reprieve arrives. | **Not run.** From reading, the member would then stop earlier than it must, which serves nobody who is set aside. |
| Lead: exporting a pipeline with a `QuantileTransformer` can take minutes, and an error in a learner's `build` or export is tried again for ever. | The second is [**fixed**](../bugs/erasures_stay_open_when_build_or_export_raises.md), and so is [an error of a learner's own `train`](../bugs/erasure_stays_open_while_own_train_raises.md). The first costs only time, and was not looked into. |

## Workers

| fault | verdict |
|---|---|
| An audit's workers are noted only in `data/`, and `evaluate --retrain` is never waited for. | The first is [**fixed**](../bugs/killed_audits_frozen_worker_is_forgotten_with_a_lost_disk.md). The second is **a stated limit**: that command needs every hospital's folder on one machine, so it is for test federations, and no promise has erasures wait for it. |
| No erasure reaches backups, freed blocks, swap, the file of `tamsin learner inputs` or `TAMSIN_WRITABLE`, and a learner can read files and use the network. | **A stated limit.** These lie outside the site's folders, or are the operator's own choice. [The security page](../../docs/security.md) says what to do. |
| Lead: a sweep ignores a permission error, and may call a live run gone. | [**Fixed.**](../bugs/no_worker_trains_under_hidepid.md) A sweeper of another group could not read the run's mark. The site's own sweep [is fixed too](../bugs/hidden_child_of_lost_run_keeps_erased_patient.md). Under `hidepid`, a worker that has its site's user and another group is refused. |
| Lead: the placer does not turn on Ray's tokens when TLS is on. | **A stated limit,** from reading. A cluster may have TLS alone. With both, the site needs `RAY_AUTH_MODE=token` too, which the guide now says. |
