# A site that started in a storm answered many points worse

**Found by.** Our own reading of [the fix for a storm without a base](without_a_base_a_storm_elsewhere_costs_many_points_unrefused.md).

**How it showed.** A storm tainted every member of three hospitals. The fourth was restarted, and answered from its own two shards.

**Cause.** A site inferred why another hospital lacked members, from what it had seen go as the low watermark rose. That inference had already given [three](retraining_at_one_hospital_costs_the_others_a_point.md) [other](site_that_was_away_refuses_for_good_over_anothers_trimmed_member.md) [bugs](first_training_at_one_hospital_stops_all_after_an_erasure_elsewhere.md), and a site that starts has seen nothing.

**Fix.** The inference is gone. With each offer a hospital sends a `MemberReport`: how many members a full retrain would have, how much of those is being retrained or is untrained, and which have just come back. The leader relays it with the version. It is in no name and not in the ledger, so versions are still a twin's.

A shard is being retrained if it has had a whole member and somebody has been taken out since. After a restart the hospital knows that from the labels of what it contributed. A retrained member counts as out until it has arrived, since every storm on a narrow link would otherwise end in poor answers.

**What else was weighed.** The ledger's count of open erasures misses patients who are set aside, and includes erasures during a first training. Counting every member that a hospital once had would let its lost disk or its upgrade stop all the others.

**Cost.** A refusal lasts until the retrained members have travelled, or until none of their hospital's has arrived for ten seconds. Wire format 9 has two more messages. A hospital or a leader of d5d8d780 gives no report, so one such hospital is excused for all that it lacks. The default learner sends none.

**What is left.** [One hospital is still excused](storm_loses_accuracy_silently.md#what-is-left) for what erasures have not caused.

**Tests.** `without_a_base_a_hospital_with_no_member_left_counts_if_it_contributes` now restarts the site and the holder. `one_hospitals_first_training_stops_nobody_even_if_it_erases_meanwhile` and the unit tests of `extent.rs` and `reports.rs` are new. The bug's script was seen to fail before the fix and to pass after it. The Rust tests were run only with the fix.

**Failed runs.** The new messages send the simulator's seeds down other paths, and three then failed, each after a recovery. None had to do with these messages.

- In seed 7674, [the last keeper got no lease](last_keeper_gets_no_lease_after_two_removals.md).
- In seed 17930, [an earlier request lagged behind a linked identifier](earlier_request_lags_after_a_linked_id_is_lost.md).
- In seed 100010601 the judge was wrong, [as in seed 100010695](../decisions/a-hub-that-is-resumed.md#what-the-simulators-seeds-showed). A returning link added an identifier to a complete erasure, and that one rightly waited for the person's draft. `a_complete_erasure_names_what_a_returning_link_adds_until_the_persons_draft_is_decided` shows that the decision ends the wait.
