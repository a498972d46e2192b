# What became of the known faults of hubs and keepers?

This page judges each limit that our own pages admitted at d5d8d780 about hubs, keepers and recoveries, and the leads that independent tests left.
Nothing was run for a row unless the row or its page says so.

## Fixed

| the fault | the page |
|---|---|
| Two sites went back unseen together with the ledger. | [two_rolled_back_sites_hide_lost_erasure](../bugs/two_rolled_back_sites_hide_lost_erasure.md) |
| A recovery lacked what only a left-out hospital had kept. | [recovery_without_one_of_two_denies_its_request](../bugs/recovery_without_one_of_two_denies_its_request.md) |
| Such a recovery gave an erasure other times. | [rolled_back_keeper_lets_complete_erasure_change_its_times](../bugs/rolled_back_keeper_lets_complete_erasure_change_its_times.md), [erasure_reports_two_times_of_acceptance](../bugs/erasure_reports_two_times_of_acceptance.md) |
| A recovery fenced while a left-out hospital held a longer lease. | [snapshot_hides_longer_lease_and_fence_is_false](../bugs/snapshot_hides_longer_lease_and_fence_is_false.md) |
| Hubs that had lost everything began anew. | [emptied_hub_and_site_store_erased_patient](../bugs/emptied_hub_and_site_store_erased_patient.md) |
| Half the hospitals closed, and requests stopped for good. | [closed_hospitals_stop_requests_for_good](../bugs/closed_hospitals_stop_requests_for_good.md) |
| A lease of 100 ms was accepted. | [shortest_lease_refuses_healthy_predictions](../bugs/shortest_lease_refuses_healthy_predictions.md) |
| Counts and trails showed what no keeper had saved. | [unsaved_erasure_is_counted_and_logged](../bugs/unsaved_erasure_is_counted_and_logged.md) |
| One refused request withheld old certificates. | [one_refused_request_withholds_old_certificates](../bugs/one_refused_request_withholds_old_certificates.md) |
| A witness on a machine that a site had left vouched for an old disk. | [old_machines_witness_hides_lost_records](../bugs/old_machines_witness_hides_lost_records.md) |
| One damaged archive let an abandoned ledger win. | [damaged_archive_lets_abandoned_ledger_win](../bugs/damaged_archive_lets_abandoned_ledger_win.md) |
| Unreadable copies stopped a keeper. | [unreadable_copies_abort_a_keeper](../bugs/unreadable_copies_abort_a_keeper.md) |
| A removed hospital gave no checksums back. | [removed_hospital_does_not_report_lost_records](../bugs/removed_hospital_does_not_report_lost_records.md) |
| An absent hospital that returned with an unreported entry halted the federation. | [absent_hospital_halts_all_on_return](../bugs/absent_hospital_halts_all_on_return.md) |
| After a lost ledger, a stopped removed hospital kept every erasure open. | [stopped_removed_hospital_keeps_every_erasure_open](../bugs/stopped_removed_hospital_keeps_every_erasure_open.md) |
| A new leader without keepers withheld old certificates, and counted unsaved erasures. | [new_leader_without_keepers_withholds_old_certificates](../bugs/new_leader_without_keepers_withholds_old_certificates.md) |
| A starting hub could answer from a foreign file of its database. | [starting_hub_answers_from_an_unchecked_file](../bugs/starting_hub_answers_from_an_unchecked_file.md) |
| After a hub's pause, a dead site counted as heard. | [dead_site_counts_as_heard_after_a_pause](../bugs/dead_site_counts_as_heard_after_a_pause.md) |
| Hubs without a quorum took just over 3 s to stop. | [hub_without_a_quorum_takes_over_three_seconds_to_stop](../bugs/hub_without_a_quorum_takes_over_three_seconds_to_stop.md) |
| A refused load spoiled the keepers' copy of a removed hospital's roster. | [refused_load_spoils_the_keepers_copy_of_a_removed_roster](../bugs/refused_load_spoils_the_keepers_copy_of_a_removed_roster.md) |
| An emptied removed hospital was unsure although its roster had returned. | [emptied_removed_hospital_is_unsure_despite_its_returned_roster](../bugs/emptied_removed_hospital_is_unsure_despite_its_returned_roster.md) |
| A restored removed hospital reported a recovered loss again. | [restored_removed_hospital_reports_a_recovered_loss_again](../bugs/restored_removed_hospital_reports_a_recovered_loss_again.md) |
| A recovery gave a complete erasure a false addendum. | [recovery_gives_a_complete_erasure_a_false_addendum](../bugs/recovery_gives_a_complete_erasure_a_false_addendum.md) |
| A halt ended without an operator if every site had gone back. | [halt_ends_without_an_operator_if_every_site_went_back](../bugs/halt_ends_without_an_operator_if_every_site_went_back.md) |
| A removed hospital with an old disk hid its patients. | [removed_hospital_with_an_old_disk_hides_its_patients](../bugs/removed_hospital_with_an_old_disk_hides_its_patients.md) |
| A returning roster stopped the leader while a hub was down. | [returning_roster_stops_the_leader_while_a_hub_is_down](../bugs/returning_roster_stops_the_leader_while_a_hub_is_down.md) |
| A kept removal lost the removed hospital's erasures. | [kept_removal_silences_the_removed_hospitals_trail](../bugs/kept_removal_silences_the_removed_hospitals_trail.md) |
| A kept removal dropped a withdrawal, and a stranger was erased. | [kept_removal_drops_a_withdrawal_and_erases_a_stranger](../bugs/kept_removal_drops_a_withdrawal_and_erases_a_stranger.md) |
| An earlier write-off ended a later loss. | [earlier_write_off_ends_a_later_loss_without_an_admin](../bugs/earlier_write_off_ends_a_later_loss_without_an_admin.md) |
| An audit failed an honest site after a damaged trail was restored. | [audit_fails_an_honest_site_after_a_damaged_trail_backup](../bugs/audit_fails_an_honest_site_after_a_damaged_trail_backup.md) |
| A site of d5d8d780 took `--nothing-restored` for consent. | [nothing_restored_at_an_earlier_site_consents_to_a_recovery](../bugs/nothing_restored_at_an_earlier_site_consents_to_a_recovery.md) |
| A hung etcd member passed for one that was catching up. | [hung_member_passes_for_receiving](../bugs/hung_member_passes_for_receiving.md) |
| The status said to start a site that was running. | [status_says_to_start_a_running_site](../bugs/status_says_to_start_a_running_site.md) |
| Members of two etcd clusters waited for ever. | [members_of_two_etcd_clusters_wait_for_ever](../bugs/members_of_two_etcd_clusters_wait_for_ever.md) |
| One hub's old snapshot made a sound hub give its member up. | [old_snapshot_of_one_hub_makes_a_sound_hub_give_up](../bugs/old_snapshot_of_one_hub_makes_a_sound_hub_give_up.md) |
| A restored hub undid a write-off of all. | [write_off_of_all_is_undone_by_a_restored_hub](../bugs/write_off_of_all_is_undone_by_a_restored_hub.md) |
| The runbook for closed hospitals ended all completions for good. | [runbook_for_closed_hospitals_ends_all_completions_for_good](../bugs/runbook_for_closed_hospitals_ends_all_completions_for_good.md) |

## Fixed in part

| the fault | what is left |
|---|---|
| A hub is resumed with its memory. | [Two hospitals whose hub knows of no pause, and most members replacing the keepers.](../decisions/a-hub-that-is-resumed.md#what-is-left) Each has an expected failure. |
| A hub is frozen between its last look for a warning and a write, for a whole rollback. | By reading, it is then a resumed hub that notices its pause, so the same rules and the same remainder apply. |
| A site is resumed with its memory while the ledger is lost. | [A machine whose clocks show no leap.](../bugs/resumed_site_does_not_miss_its_records.md) It has an expected failure. |
| Hubs begin anew, and closed hospitals stop requests. | [Hubs rebuilt from their new folders](limits-without-a-fix.md#the-hubs-have-lost-every-entry-and-their-memory) and [a minority that is left alone](limits-without-a-fix.md#most-hospitals-close-before-they-are-removed) have no fix that keeps the other promises. Each has a script. |
| A paused site's clocks stand still. | [A machine whose hardware clock stops too.](../decisions/a-site-whose-clocks-stand-still.md) |
| Every node goes back to one backup. | [What a trail remembers comes back.](../bugs/request_that_the_trail_remembers_is_dropped.md) If no copy of any kind is left, no fix is possible. [One person can return as two](../bugs/restored_erasure_completes_without_its_linked_holder.md). |

## Not reproduced

An independent test tried these two with one hub and two hospitals, and neither showed. We did not try larger federations.

- Erasures complete without a real holder once an unheard hospital is removed after a rollback.
- Lists and searches leave out an acknowledged request while a member is unheard.

## Stated limits

| the limit | why it stays |
|---|---|
| By default there is one hub and no mirror, so one lost disk loses data. | The loss is reported, and the keepers or the source have a copy. A second disk or machine is the operator's to give. |
| A holder that is cut off serves for up to a lease after the 202. | It cannot hear the request, whatever the lease's length. Promise 18 allows it, and nothing is called fenced meanwhile. |
| After a lost ledger, a version can be traced only at sites that served it. | Keeping every version at the keepers would be a new feature. No answer is wrong. |
| A recovery that leaves a hospital out can hold fences for an hour, and each new leader begins that hour anew. A new leader also begins the wait for a silent site anew. | A leader has no clock in common with its predecessor, and a shorter wait could make `fenced` false. |
| With two or three hospitals, a reboot of the hubs while one is down stops predictions. | That hospital may be the only one that knows of a loss. `tamsin recover --nothing-restored` ends the wait. |
| Syncs that take 200 to 450 ms depose a healthy leader. | A change of leader costs about two seconds, and refuses no prediction within a lease. |
| A recovery waits for a newcomer that never heard of its admission, and a consent is lost if its site restarts first. | The status names whom it waits for, and the command can be repeated. |
| A federation that began with two hospitals cannot lengthen its lease if one is gone for good. | That hospital could recover the ledger alone, and fence by the shorter lease. |
| After a recovery, a rebooted, moved or restored site says `records_missing` though it lacks nothing. | It errs on the safe side. Telling more needs a digest of each load at the keepers. |
| After a real loss, a member can open addenda for patients whom it never held. | It sends what an honest hospital would, and the erasures stay complete. |

## No broken promise, or none of ours

| the fault | the verdict |
|---|---|
| A holder that closes or loses its keys keeps its patients' erasures open. | Promise 5 demands that wait, and [no fix is possible](limits-without-a-fix.md#a-hospital-whose-roster-is-unknown-has-lost-its-keys), since destroyed disks look like disks out of reach. The erasures are fenced, and name it. |
| Rot in etcd's last second of log, or in a key, acts as an unseen rollback. | The keepers are the defence for that. By reading, a hub that starts makes a survey, and one that runs on is a resumed hub. We did not aim rot at those bytes. |
| In one seed of an independent checker, a hub died of a SIGKILL that is not in its record. | We read every place where Tamsin sends that signal. A node sends it only to its etcd member or to workers, and `tamsin up` and the launcher only to the nodes that they started. The shared machine is the likely cause, and the death lost nothing. |

## Bugs that stay open

| the fault | where it stands |
|---|---|
| Losing the first entries of two eras in a row misorders them. | [The rules show it](../bugs/unreported_times_replace_reported_ones.md), as an expected failure. |
| A restored site without keepers acts on no request. | [Fixed](../bugs/restored_site_without_keepers_acts_on_no_request.md). |
| At 400 hospitals, a new leader took 20 s to welcome the sites, and some refused predictions. | It breaks promise 75, where it is marked. [One cause of refusals](../bugs/roster_in_parts_lets_a_lease_run_out.md) is fixed, and the rows that [the slow sweep](../measurements/four-hundred-hospitals.md#open-a-new-leader-after-many-storms) leaves to a welcome are [now bounded](../bugs/welcome_lists_every_owed_erasure.md). The run, which needs 500,000 erasures, has not been repeated. |
| The last hospital gets no lease from a paused hub. | It has a script, and [no rule can be both safe and live](limits-without-a-fix.md#the-last-hospital-returns-to-a-hub-that-was-paused). |
| A restore of every node undoes a removal. | [Its fix bred worse bugs, and is undone.](../bugs/restore_of_every_node_undoes_a_removal.md) It has a script. |
| A sound hub gives its member up after its clock went back. | [The quorum now returns](../bugs/old_snapshot_of_one_hub_makes_a_sound_hub_give_up.md), once every hub is up. It has a script. |
| A recovery raises `identifiers` of an erasure that d5d8d780 completed. | [The rules show it](../bugs/recovery_gives_a_complete_erasure_a_false_addendum.md), as an expected failure. |
| On an overloaded machine, recovering 580,000 requests took 707 s, and lookups got 503 for 270 s more. | It is slow, but it ended with right answers, and no promise limits a recovery's time. It was not measured again. |

## A ledger that names an earlier vocabulary again

A ledger that is lost or rolled back can name vocabulary 1 while the sites have receipts of vocabulary 2, and it names 2 again only once every hub is up. We read each way back into the ledger. Each leaves out what the ledger may not hold yet,
and the leader asserts that of every entry. `a_recovered_ledger_takes_back_nothing_of_a_vocabulary_that_it_has_yet_to_name` checks it. What is left out does not come back by itself later, and the earlier release's rules apply meanwhile. So recover with every hub up.

## The simulator

Its fault `ResumeHubs` rolls the ledger back and has the hubs go on without a survey. It no longer excuses a completion without a holder. It resumes no hub of two hospitals.
It has no fault that moves a site between machines or fails the reading of copies, and it has neither an audit trail nor etcd. Those fixes have only the tests that their pages name.

## Tests that are still looser than they were

- The bound on one step of the leader in `copies` is two stretches of 16,384 subjects, where it was 4,096. That follows the size of a page, and we have not measured what such a step costs.
- `tamsin-lab chaos` does not ask the site that served a version to trace it after a rollback. The check of promises does.
