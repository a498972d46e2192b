# Bugs

There is one page for each bug: how it showed, its cause, the fix and its test, and what the fix cost.

## Open

These are among the [known issues](../../README.md#known-issues) and the [limits](../../docs/limits.md). Most are fixed in part, and their pages say what remains.

- [A list that is cut twice says `not_found` of an erased patient's number](list_that_is_cut_twice_says_not_found.md)
- [An erased stay was stored if its table preceded the merge](erased_stay_is_stored_if_its_table_precedes_the_merge.md)
- [A previewed erasure that had crossed a number fell apart after a lost ledger](previewed_erasure_falls_apart_after_a_lost_ledger.md)
- [A full disk held up the purge of a stay](full_disk_holds_up_the_purge_of_a_stay.md)
- [A snapshot of a site's disk brings back a standby that it had removed](snapshot_brings_back_a_removed_standby.md)
- [A lost ledger stops a large federation for long](lost_ledger_stops_a_large_federation_for_long.md)
- [Many returning hospitals wait for their welcomes](many_returning_hospitals_wait_for_their_welcomes.md)
- [An erasure that races a first load says `erased`](erasure_that_races_a_first_load_says_erased.md)
- [A repeat at another hospital reopened the cancelled draft of a later chart](repeat_elsewhere_reopens_a_later_charts_draft.md)
- [A copy of a site's folder without its data brings back an erased patient's standby](snapshot_or_emptied_copy_brings_back_an_erased_patients_standby.md)
- [A restored, removed hospital never rejoins a recovered ledger](restored_removed_hospital_never_rejoins.md)
- [An erased patient's date of birth can be guessed](erased_patients_date_of_birth_can_be_guessed.md)
- [Without a base, a storm's fence waits for members](../decisions/members-travel-apart.md#what-it-gained)
- [A new leader needed 20 s for its welcomes after many storms](../measurements/four-hundred-hospitals.md#open-a-new-leader-after-many-storms)
- [The system `MRN` joined two hospitals' patients](fhir_local_system_name_joins_hospitals.md)
- [A site that lacks nothing says `records_missing` after it and the hubs were restored](../decisions/which-hour-is-newer.md#what-is-left)
- [An erasure while members travel stops predictions](erasure_while_members_travel_stops_predictions.md)
- [A running site forgot a frozen audit when its disk went](running_site_forgets_a_frozen_audit_when_its_disk_goes.md)
- [Two invitations at once passed the budget](two_invitations_at_once_pass_the_budget.md)
- [Requests get 503 once half the hospitals have closed, and lookups while too few keepers are up](../reviews/attack-on-the-keepers.md)
- [A hub's memory grew with every load](hub_growth.md)
- [`records_missing` stayed true after a full resend](records_missing_never_clears.md)
- [Every welcome lists all of a site's erased stays](../reviews/attack-on-stays-and-registries.md#what-is-left)
- [Which limits have no fix, and why?](../reviews/limits-without-a-fix.md)
- [Does every open bug have a test that shows it?](../reviews/showing-the-open-bugs.md)

## Lists of faults

- [What is still open about drafts](what-is-still-open-about-drafts.md)
- [Which faults of stored records are still open?](open-faults-of-stored-records.md)
- [Which bugs of the unreleased version 0.2.0 does d5d8d780 have?](bugs-of-the-unreleased-version.md)

## Fixed

- [The right copy of a stay was set aside](right_copy_of_a_stay_is_set_aside.md)
- [A new leader's second write waited two seconds for etcd](new_leaders_second_write_waits_for_etcd.md)
- [Restarted keepers are replaced by empty ones](restarted_keepers_are_replaced_by_empty_ones.md)
- [A sound hub gives its member up after a clock went back](sound_hub_gives_up_after_its_clock_went_back.md)
- [A backup replaced one that had heard later of the ledger](backup_replaces_one_with_a_later_head.md)
- [A folder on a disk of its own failed the audit](folder_on_its_own_disk_fails_the_audit.md)
- [An approved chart's erasure got no addendum when another chart of its patient was approved](approved_chart_gets_no_addendum_for_a_later_one.md)
- [A large hospital could never be audited](audit_of_a_large_hospital_never_ends.md)
- [A cancelled draft came back after a lost ledger](cancelled_draft_returns_after_a_lost_ledger.md)
- [A late holder of a returned purge gets no addendum](late_holder_of_a_returned_purge_gets_no_addendum.md)
- [LightGBM's classifier trained on every core](lightgbm_classifier_runs_on_every_core.md)
- [A list that its site had to split left charts which its preview had shown](list_that_its_site_splits_spares_previewed_charts.md)
- [A request had one copy of its line once the trail's quota was used up](request_has_one_copy_once_the_trails_quota_is_used_up.md)
- [With 200,000 drafts, each decision took seconds](very_many_drafts_hold_up_a_decision.md)
- [A successor had no limit on age, and did not say so](successor_has_no_limit_on_age_and_does_not_say_so.md)
- [A backup lacked the membership that only the mirror had](backup_lacks_the_membership_that_only_the_mirror_has.md)
- [A checkpoint that rotted failed every audit until a restart](checkpoint_that_rots_fails_audits_until_a_restart.md)
- [The console said that a list had failed, after it was erased](console_says_did_not_work_after_it_has_erased.md)
- [A site on a copied disk keeps its standby silent for seconds after it has reached the hubs](copied_standby_stays_silent_for_seconds.md)
- [A site with a damaged `standby.json` refuses predictions](damaged_standby_refuses_predictions.md)
- [An earlier model spec trusted a low score](earlier_model_spec_trusts_a_low_score.md)
- [An emptied site needs memory for all its erasures](emptied_site_needs_memory_for_all_its_erasures.md)
- [An erased stay is not handed over](erased_stay_is_not_handed_over.md)
- [Erased stays of one patient hold up every start](erased_stays_of_one_patient_hold_up_every_start.md)
- [Behind nginx, a part of an export passed for the whole](export_cut_behind_nginx_passes_for_whole.md)
- [`tamsin load` missed two faults until it had stored records](fhir_stay_over_the_limit_is_loaded_in_part.md)
- [A hospital without its keys keeps every erasure open](hospital_without_keys_keeps_every_erasure_open.md)
- [`tamsin join` and `tamsin invite` did not sync what they had made](join_and_invite_do_not_sync_their_names.md)
- [Late links to widely linked patients stopped every hospital](late_links_to_widely_linked_patients_stop_every_hospital.md)
- [`tamsin load` exited with 0 when a correction needed a time](load_exits_with_0_when_a_correction_needs_a_time.md)
- [A long recovery looks stuck](long_recovery_looks_stuck.md)
- [A patient with very many stays kills a small site](patient_with_very_many_stays_kills_a_small_site.md)
- [`tamsin predict` parted a stay whose patient was spelt in two ways](predict_parts_a_stay_with_two_spellings.md)
- [A `.psv` file of many encounters became one patient](psv_file_of_many_encounters_becomes_one_patient.md)
- [A returning holder of widely linked patients stopped every hospital](returning_holder_of_widely_linked_patients_stops_every_hospital.md)
- [A site that started itself again left its worker as a zombie](site_that_starts_again_leaves_a_zombie.md)
- [The commands gave up on a slow line, however steadily it flowed](slow_line_never_gets_the_trail.md)
- [A successor drops the right copy of a stay](successor_drops_the_right_copy_of_a_stay.md)
- [A successor refuses a deposit that is sent again](successor_refuses_a_deposit_that_is_sent_again.md)
- [A tab showed one person, and erased as another](tab_keeps_anns_name_and_list_after_bob_signs_in.md)
- [A table took an id in curly quotation marks or brackets](table_takes_an_id_in_curly_quotes_or_brackets.md)
- [`tamsin erase` promised a draft, and then erased at once](terminal_promises_a_draft_and_erases.md)
- [A site's threads kept the memory of every large reply](threads_keep_the_memory_of_large_replies.md)
- [A long withdrawal said that parted ids were still linked](withdrawal_in_parts_says_still_linked.md)
- [The advice was wrong in a halt, and at a removed site](advice_is_wrong_in_a_halt_and_at_a_removed_site.md)
- [The approver was not told that a list matches nobody](approver_is_not_told_that_a_list_matches_nobody.md)
- [The audit of a late holder retrained the wrong shard](audit_of_a_late_holder_retrains_the_wrong_shard.md)
- [An audit's report was never synced](audit_report_is_never_synced.md)
- [An auditor could not reach the limit on age](auditor_cannot_reach_the_limit_on_age.md)
- [A backup copied a rotten trail in silence](backup_copies_a_rotten_trail_in_silence.md)
- [One rotten bit in the trail's log hid every later line](backup_drops_the_lines_behind_a_rotten_frame_of_the_trails_log.md)
- [A backup lacked the records that only the mirror had](backup_lacks_the_records_that_only_the_mirror_has.md)
- [A backup without any trail exited with 0](backup_without_any_trail_exits_with_0.md)
- [A cancelled row of an index hid a carrier from his own erasure](cancelled_index_row_hides_a_carrier_from_his_own_erasure.md)
- [Cancelling one batch left the other on offer](cancelling_a_batch_leaves_the_other_on_offer.md)
- [A card dropped a sex in silence](card_drops_a_sex_that_it_cannot_read_in_silence.md)
- [A case reference kept a short id](case_reference_keeps_a_short_id.md)
- [A certificate denied the holder that its erasure had waited for](certificate_denies_the_holder_that_it_waited_for.md)
- [A certificate's line took the place of another hospital's request](certificate_line_takes_the_place_of_the_request_after_a_restore.md)
- [A chart that a fast clock had dated kept its correction out](chart_dated_by_a_fast_clock_bars_its_correction_and_erases_a_stranger.md)
- [A chart with only a year of birth joined two who differ](chart_with_only_a_year_joins_two_who_differ.md)
- [A departure whose erasure was complete read "Erasure requested"](completed_departure_reads_as_requested.md)
- [The console forgot a running list when the page was reloaded](console_forgets_a_running_list_on_reload.md)
- [The console took an unchecked list that matches nobody](console_takes_an_unchecked_list_that_matches_nobody.md)
- [A corrected index left its wrong match in force, in silence](corrected_index_leaves_its_wrong_match_in_force_in_silence.md)
- [A corrected number kept a stranger's stay out](corrected_number_keeps_a_strangers_stay_out.md)
- [A correction to no result left the wrong value](correction_to_no_result_leaves_the_wrong_value.md)
- [A count at the end of a list erased a stranger](count_at_the_end_of_a_list_erases_a_stranger.md)
- [An approval that was cut could be cancelled after it had erased](cut_approval_is_refused_after_it_has_erased.md)
- [A list that was cut left charts which its preview had shown](cut_list_spares_a_previewed_chart.md)
- [A hub that is cut off keeps leasing after it was restored elsewhere](cut_off_hub_keeps_leasing_after_its_restore_elsewhere.md)
- [`--dismiss` dropped an erasure whose certificate the trail showed](dismiss_drops_an_erasure_whose_certificate_the_trail_shows.md)
- [A dismissed line halted everybody at the next restore](dismissed_line_halts_everybody_at_the_next_restore.md)
- [A doubled file hid a missing one](doubled_file_hides_a_missing_one.md)
- [A draft that another hospital approved lacked its case](draft_approved_elsewhere_lacks_its_case.md)
- [A draft did not say why it waited](draft_does_not_say_why_it_waits.md)
- [A draft of three identifiers had one line](draft_of_three_identifiers_has_one_line.md)
- [A stay that an earlier release erased was called complete, though the old site still has it](earlier_erased_stay_remains_at_the_predecessor.md)
- [Release 0718e156 ran on an upgraded folder](earlier_release_runs_on_an_upgraded_folder.md)
- [An export with an empty file was refused as partial](empty_file_of_a_whole_export_is_called_missing.md)
- [Rows without a measurement changed the members](empty_hours_change_the_members.md)
- [An empty shard passed for a member under a reprieve](empty_shard_passes_for_a_member_under_a_reprieve.md)
- [An erased patient was said to wait in a draft](erased_patient_is_said_to_wait_in_a_draft.md)
- [An erased patient's chart contradicted nobody, and a stranger was erased](erased_patients_chart_contradicts_nobody_and_a_stranger_is_erased.md)
- [An erased stay remained under its admission](erased_stay_remains_under_its_admission.md)
- [An erased stay returned under the merged id of its patient](erased_stay_returns_under_the_merged_id_of_a_patient_of_two_hospitals.md)
- [An erasure completed while a merged chart waited in a draft](erasure_completes_while_a_merged_chart_waits_in_a_draft.md)
- [An erasure completed with no draft for a number that the chart had lost](erasure_completes_with_no_draft_for_a_number_that_the_chart_has_lost.md)
- [An export ordered by patient passed without one of its files](export_by_patient_that_lacks_a_file_passes.md)
- [The export gave a lost request the case of its repeat](export_gives_a_lost_request_the_case_of_its_repeat.md)
- [The log of a failed night hid the gap that it left](failed_nights_log_hides_the_gap_in_a_series.md)
- [A failed sync was merely repeated](failed_sync_is_merely_repeated.md)
- [Failures passed for "done" or for "nothing there"](failures_pass_for_done_or_absent.md)
- [A feed's older link erased a stranger once his number was corrected](feeds_older_link_erases_a_stranger_whose_number_was_corrected.md)
- [Fetching a certificate took a cleared stranger out of the model again](fetching_a_certificate_takes_a_cleared_stranger_out_of_the_model_again.md)
- [Filters that cut through stays passed](filter_that_cuts_through_stays_passes.md)
- [The first day of 1970 joined two strangers](first_day_of_1970_joins_two_strangers.md)
- [A unit without a start was taken for time before intensive care](first_icu_without_a_start_is_taken_for_time_before_icu.md)
- [The first proof of a download had six faults](first_proof_of_a_download_has_six_faults.md)
- [Clients that followed a list killed the site](followers_of_a_list_kill_the_site.md)
- [A forgotten constraint let lactate lower the risk](forgotten_constraint_lets_lactate_lower_the_risk.md)
- [A forked Python client got another patient's risk](forked_python_client_gets_another_patients_risk.md)
- [An etcd that had reached its quota never took a write again](full_etcd_never_recovers.md)
- [A full export that listed a deletion asked for the full export](full_export_with_a_deletion_asks_for_the_full_export.md)
- [A half-restored hub started with an empty ledger](half_restored_hub_starts_with_an_empty_ledger.md)
- [A layout that was held back took over after a lost disk](held_back_layout_takes_over_after_a_lost_disk.md)
- [A holder that a draft brought in after the purge got no addendum](holder_between_purge_and_completion_gets_no_addendum.md)
- [An honest site failed its audit after a power loss](honest_site_fails_its_audit_after_a_power_loss.md)
- [A hospital that did not contribute shared its score](hospital_that_does_not_contribute_shares_its_score.md)
- [An ID token that was not valid yet opened a session](id_token_that_is_not_yet_valid_signs_in.md)
- [An index's link made a number erase a second chart at one hospital](index_link_makes_a_number_erase_a_second_chart_at_one_hospital.md)
- [A file of inputs had the linked chart of a patient in a draft](inputs_file_has_the_linked_chart_of_a_drafted_patient.md)
- [An interrupted backup left records outside any tar file](interrupted_backup_leaves_records_outside_any_tar.md)
- [`--keep` deleted the good backup of a site whose disk had gone back](keep_deletes_the_good_backup_of_a_site_that_went_back.md)
- [`--keep` never deleted the backups of a removed hospital that had been restored](keep_never_deletes_a_restored_removed_hospitals_backups.md)
- [`--keep` never deleted an earlier release's backups of records](keep_never_deletes_the_last_releases_backups_of_records.md)
- [A lagging hub said for a moment that it was ready](lagging_hub_says_for_a_moment_that_it_is_ready.md)
- [A large frame with UUIDs took two rows under one key](large_frame_with_uuids_takes_two_rows_under_one_key.md)
- [The last hospital with a sign answered seven points worse during one erasure](last_finder_answers_worse_during_one_erasure.md)
- [A link that came after an erasure did not count against a carrier](late_link_does_not_count_against_a_carrier.md)
- [A late link to a number left its carriers in no draft](late_link_to_a_number_leaves_its_carriers_in_the_model.md)
- [A stay that a later full export lacked was stored](later_full_export_that_lacks_a_whole_stay_passes.md)
- [A list of widely linked patients stops every hospital](list_of_widely_linked_patients_stops_every_hospital.md)
- [A list that erased 40 patients said that it erases nobody](list_that_erases_says_it_matches_nobody.md)
- [Lists from several hospitals stop all requests](lists_from_several_hospitals_stop_all_requests.md)
- [A download that failed before its last page passed for whole](log_of_a_download_that_lacks_a_page_passes.md)
- [A long list got 202 before its line had a second copy](long_list_gets_202_before_its_line_has_a_second_copy.md)
- [A site that had lost its disk answered without its members](lost_disk_answers_without_its_members.md)
- [Members with almost no vote covered for the one that carried it](members_with_almost_no_vote_cover_for_the_one_that_carries_it.md)
- [A missing increment by POST went unnoticed](missing_increment_by_post_is_not_noticed.md)
- [A missing night of Patients and Encounters went unnoticed](missing_increment_of_encounters_is_not_noticed.md)
- [Edited code could train under the old fingerprint](module_on_sys_path_is_not_pinned.md)
- [A stay that moved with new values outlived its erasure](moved_stay_with_new_values_outlives_its_erasure.md)
- [Naming the known patients left no line in the trail](naming_the_known_patients_leaves_no_line.md)
- [A national number under its URI erased a contradicting stranger](national_number_under_its_uri_erases_a_contradicting_stranger.md)
- [A new leader refuses requests while it copies open erasures](new_leader_refuses_requests_while_it_copies_open_erasures.md)
- [A newcomer was killed before it had heard that its disk was whole](newcomer_is_killed_before_it_hears_that_it_is_whole.md)
- [A nightly load erased a stranger who was waiting in a draft](nightly_load_erases_a_stranger_who_waits_in_a_draft.md)
- [The older version of a Location beat the newer](older_version_of_a_location_beats_the_newer.md)
- [One bad block in each copy cost the whole trail](one_bad_block_in_each_copy_costs_the_whole_trail.md)
- [One hospital without septic labels silenced another's alerts](one_hospital_without_septic_labels_silences_the_others.md)
- [One old match hid a registry's misspelt ids](one_old_match_hides_a_registrys_misspelt_ids.md)
- [One patient's export stood in for everybody's night](one_patients_export_stands_in_for_everybodys_night.md)
- [One hospital's score raised the weight everywhere](one_score_raises_the_weight_everywhere.md)
- [One site took the files of all](one_site_takes_the_files_named_after_another.md)
- [One waiting command ended every long wait](one_waiting_command_ends_every_long_wait.md)
- [Large hospitals' scores vouched for a small one's trees](other_hospitals_vouch_for_a_small_ones_trees.md)
- [Pages in folders lost their download's log](pages_in_folders_lose_their_downloads_log.md)
- [A patient who joined a Group late lost his first hours](patient_who_joins_a_group_late_loses_his_first_hours.md)
- [A site that was paused during an erasure answered without its own trees](paused_site_answers_without_its_own_trees.md)
- [A paused site confirmed a load that the ledger never noted](paused_site_confirms_a_load_that_the_ledger_never_notes.md)
- [A period in a Parquet file was read as hours since 1970](period_in_a_parquet_file_is_read_as_hours_since_1970.md)
- [A placeholder gave a stay its hours and its age](placeholder_start_gives_a_stay_its_hours_and_age.md)
- [`tamsin predict` did not say which hospital had answered](predict_for_a_federations_folder_takes_any_hospitals_model.md)
- [A prediction took the rows of two patients](prediction_takes_the_rows_of_two_patients.md)
- [A prefetch that was cut at our own count got no warning](prefetch_that_is_cut_at_its_count_gets_no_warning.md)
- [A preview said "not found" for a patient with a duplicate chart](preview_says_not_found_for_a_patient_with_a_duplicate_chart.md)
- [`predict` raised for a database's rows, and sent a masked value as zero](python_predict_raises_for_a_databases_rows.md)
- [`predict` slept through its patience, and never tried again](python_predict_waits_a_second_and_never_retries.md)
- [A rebooted site counted as the holder of a patient whom it never stored](rebooted_site_counts_as_holder_of_nothing.md)
- [A recovery dropped a draft from before the upgrade](recovery_drops_a_draft_from_before_the_upgrade.md)
- [A recovery listed a feed's withdrawal that was never lost](recovery_lists_a_feeds_withdrawal_that_was_never_lost.md)
- [A recovery opened a cancelled draft again](recovery_opens_a_cancelled_draft_again.md)
- [A registry of national numbers shuts out other hospitals](registry_of_national_numbers_shuts_out_other_hospitals.md)
- [A repeat that needed an approval reopened a cancelled draft](repeat_under_the_same_case_reopens_a_cancelled_draft.md)
- [Requests were lost although a full mirror had their line](request_is_lost_though_a_full_mirror_has_its_line.md)
- [A request lost its asker once a fast clock was put right](request_loses_its_asker_once_a_fast_clock_is_put_right.md)
- [A restarted site without records said that it was ready for a candidate](restarted_empty_site_says_it_is_ready_for_a_candidate.md)
- [A restore brought back the standby of an erased patient](restore_brings_back_a_standby_of_an_erased_patient.md)
- [A restore of every node revived a lifted limit on age](restore_of_every_node_revives_a_lifted_limit_and_erases_stays.md)
- [A restore passed over the only backup with records](restore_passes_over_the_only_backup_with_records.md)
- [A restore took a hub's empty ledger over its good backup](restore_takes_a_hubs_empty_ledger_over_its_good_backup.md)
- [A load stored a result from the future](result_dated_in_the_future_is_stored_by_a_load.md)
- [A returning holder destroyed records for a request that nobody had saved](returning_holder_destroys_records_for_a_request_that_nobody_saved.md)
- [A holder that comes back stops every hospital](returning_holder_stops_every_hospital.md)
- [The console's review was silent on a chart that would wait in a draft](review_is_silent_on_a_chart_that_will_wait.md)
- [A rotten file overwrote its sound spare](rotten_file_overwrites_its_sound_spare.md)
- [A running site on a flapping line refuses most predictions](running_site_on_a_flapping_line_refuses_most_predictions.md)
- [A score outlived its erased patients](score_of_erased_patients_stays_for_good.md)
- [A score over the hospital's own base hid fifteen points](score_over_the_own_base_hides_what_members_are_worth.md)
- [A search for an erased stay's id said that none was requested](search_denies_an_erased_stay.md)
- [A last slash stored every stay a second time, in silence](second_copy_of_an_exported_stay_is_not_reported.md)
- [A second request in a log hid the failure of the first](second_request_in_a_log_hides_the_failure_of_the_first.md)
- [A second restore with a damaged backup stopped the site](second_restore_with_a_damaged_backup_stops_the_site.md)
- [The shipped unit made a backup refuse linked data](shipped_unit_makes_backup_and_restore_refuse_linked_data.md)
- [Nobody could sign in, over fields that the site does not use](sign_in_fails_over_fields_that_the_site_does_not_use.md)
- [A site that wrote on another machine says that it stored nothing](site_that_wrote_on_another_machine_says_not_found.md)
- [A file of an earlier download was loaded as new](stale_file_of_an_earlier_download_is_loaded_as_new.md)
- [A cleared stranger was erased once the patient's chart was emptied](stranger_whose_draft_was_cancelled_is_erased_once_the_patients_chart_is_emptied.md)
- [A table stored an id with a spreadsheet's apostrophe](table_stores_an_id_with_a_spreadsheets_apostrophe.md)
- [Trees lost most alerts where sepsis is rare](trees_lose_alerts_where_sepsis_is_rare.md)
- [Trees that added nothing stopped predictions](trees_that_add_nothing_stop_predictions.md)
- [Trees that had seen no sepsis silenced every alert](trees_that_saw_no_sepsis_silence_every_alert.md)
- [A replacement without a time overwrote dated records](undated_replacement_overwrites_dated_records.md)
- [A series without manifests was refused after the upgrade](undated_series_is_refused_after_the_upgrade.md)
- [The upgrade took a chart out of its draft and completed the erasure](upgrade_takes_a_chart_out_of_its_draft_and_completes_the_erasure.md)
- [A venous gas was read as an arterial one](venous_gas_is_read_as_arterial.md)
- [`verify` passed a certificate that may lack a holder](verify_passes_a_certificate_that_may_lack_a_holder.md)
- [Waiting requests crowded out loads and other requests](waiting_erasures_crowd_out_loads_and_requests.md)
- [Hours in a ward's bed counted as intensive care](wards_bed_counts_as_intensive_care.md)
- [One kind of notice delayed or silenced the others](webhook_is_retried_over_a_minute_apart.md)
- [A woken site went on as if no copy had stood in for it](woken_site_goes_on_after_its_stand_in.md)
- [A wrong list passed the registry's guard and took a hospital out of the model](wrong_registry_list_passes_the_guard_and_takes_a_hospital_out_of_the_model.md)
- [A switch to shared members that another hospital lacks stops predictions](switch_to_shared_members_that_another_hospital_lacks_stops_predictions.md)
- [A retired checkpoint came again](a-retired-checkpoint-came-again.md)
- [Sign-in fails over ES512, or over a claim that the site does not use](sign_in_fails_over_es512_or_a_field_that_the_site_does_not_use.md)
- [A true merge is doubted although its duplicate came first](true_merge_is_doubted_though_its_duplicate_came_first.md)
- [A long request whose last rows join its people stands in part](long_request_whose_last_rows_join_its_people_stands_in_part.md)
- [A restored linked id is a request in another hospital's name](restored_linked_id_is_a_request_in_another_hospitals_name.md)
- [A repeat during a halt hides a lost request](repeat_during_a_halt_hides_a_lost_request.md)
- [An earlier release's restoration falls to a fast clock](earlier_releases_restoration_falls_to_a_fast_clock.md)
- [A restored erasure looks like a request that nobody made](restored_erasure_is_a_request_that_nobody_made.md)
- [An erased patient was served before a restored trail was read](erased_patient_is_served_before_a_restored_trail_is_read.md)
- [A restore of every node loses records without an alarm](restore_of_every_node_loses_records_without_an_alarm.md)
- [A storm cost eleven points, in silence](storm_loses_accuracy_silently.md)
- [A lost disk made a site forget an audit](killed_audits_frozen_worker_is_forgotten_with_a_lost_disk.md)
- [A plan and an invitation at once pass the budget](plan_and_invitation_at_once_pass_the_budget.md)
- [The console does not count another hospital's overdue draft](console_does_not_count_another_hospitals_overdue_draft.md)
- [One large message on a narrow link outlasted a lease](large_message_outlasts_a_lease.md)
- [A holder whose offer waited for narrow links stayed in service](queued_holder_stays_in_service.md)
- [Two loads joined two strangers who had had one number](split_export_joins_strangers.md)
- [Two moved numbers stayed joined without a word once the series had started afresh](moved_numbers_stay_joined_after_fresh_export.md)
- [A load with a bad id was applied in part, and some tables were passed over](load_applies_part_of_bad_input.md)
- [A backup that turned up gave a complete erasure new times](found_backup_moves_erasure_times.md)
- [A member that kept a lost head can open erasures again](lost_head_reopens_erasures.md)
- [One damaged deposit keeps an emptied site from taking requests](rotten_deposit_refuses_erasures.md)
- [A load token could learn which other hospital has a patient](load_token_still_learns_who_is_where.md)
- [Requests that were taken back onto a nearly full disk had only one copy](taken_back_trail_has_one_copy.md)
- [A pause of the leader stopped an erasure's clock](paused_hub_serves_erased_patient.md)
- [Hubs that were rolled back in place served a fenced patient](rollback_in_place_serves_fenced_patient.md)
- [Records that are lost together with the ledger were not missed](records_lost_with_the_ledger_are_not_missed.md)
- [A member that is slow to load let the lease run out](slow_member_lets_the_lease_run_out.md)
- [An older withdrawal undid a restoration](older_withdrawal_undoes_a_restoration.md)
- [A held-back request forgot that it saw a link](held_back_request_forgets_its_link.md)
- [Records that rotted while their confirmation was lost were not missed](rot_with_a_lost_confirmation.md)
- [The hubs waited for a newcomer that never heard of its admission](unaware_newcomer_is_awaited.md)
- [A request that went back with the ledger was lost in silence](witness_ignores_erasures.md)
- [The backup of a node's keys held only a link](keys_backup_is_a_link.md)
- [The backup of a site's keys held its records](keys_backup_has_records.md)
- [The upgrade's backup started the old release again](upgrade_backup_restarts_old.md)
- [An audit that ran as root gave its rights to the site's user](root_audit_follows_links.md)
- [Killing root's audit left an erasure waiting](killed_root_audit_stalls_erasure.md)
- [A pair from an earlier release survived its lists](old_pair_survives_its_lists.md)
- [A withdrawal was missed when both its keepers failed with the ledger](withdrawal_lost_with_both_keepers.md)
- [The clock ordered two histories of one epoch](clock_orders_two_histories.md)
- [After a lost ledger, a repeated late link was no longer a draft where it was repeated](repeated_late_link_loses_its_draft.md)
- [At the end of a recovery, a linked identifier passed for a stranger](linked_id_waits_at_a_recoverys_end.md)
- [A site without a mirror lost references and drafts with its disk](lone_disk_takes_the_trail.md)
- [A recovery took every member's whole history, and began again whenever the operator asked](recovery_takes_every_history_back.md)
- [Empty rows can silence `too_small_to_hide`](empty_rows_hide_a_small_hospital.md)
- [A detached disk escaped its purges](detached_disk_escapes_purges.md)
- [An audit that passes only in part exits with 0](audit_in_part_exits_with_0.md)
- [A removed hospital could not be audited](removed_hospital_cannot_be_audited.md)
- [Notes that could not be read kept a site from starting](unreadable_notes_stop_a_site.md)
- [A storm kept new records from being trained](storm_keeps_new_records_from_training.md)
- [A cancellation that got 503 got 404 when it was sent again](repeated_cancellation_is_not_found.md)
- [A merge from another server erased a stranger](fhir_merge_from_another_server_erases_stranger.md): its Patient/7 was taken for ours.
- [Two names of one system joined two Patients](fhir_alias_joins_two_patients.md): sharing was judged before names were resolved.
- [A number that was another's `Patient.id` joined the two](fhir_number_that_is_anothers_id_joins_two.md): the flag that the refusal advised skipped the check.
- [Renaming the system of `Patient.id` parted records from their links](fhir_renamed_id_system_misses_records.md): the erasure found nobody.
- [A merge that was not `Patient/ID` was dropped](fhir_unread_merge_is_dropped.md): the merged chart outlived its patient's erasure.
- [A merge by identifier was taken for a shared number](fhir_merge_by_identifier_is_not_linked.md): both charts were held after `not_found`.
- [An id with outer spaces outlived its erasure](padded_id_outlives_its_erasure.md): loads kept the spaces, and lists dropped them.
- [A vendor's URI joined two hospitals' patients](fhir_vendors_uri_joins_hospitals.md): an import believed a name that another hospital had declared.
- [An id without its spaces missed records that were stored with them](trimmed_id_misses_padded_records.md): only hashes of the old ids are kept.
- [The Python client dropped the rest of a long list](python_client_drops_rest_of_list.md): it stopped at the first part that became a draft.
- [`tamsin link` exited with 0 when half done](link_exits_0_half_done.md): a script went on to erase a stranger.
- [A card used values that its call took back](cds_uses_retracted_value.md): a prefetch was not read as an export is.
- [A token that was revoked still erased a patient](revoked_token_still_erases.md)
- [One hospital's member of 700 kB stopped another's predictions](small_member_stalls_every_site.md)
- [A prediction of 20 kB killed a site](one_long_stay_kills_site.md)
- [A batch whose caller had gone held up certificates](abandoned_batch_blocks_certificates.md)
- [Loads whose senders had hung up blocked erasures](hung_up_loads_block_erasures.md)
- [Loading the earlier hours of a long stay stopped every load](backfill_stops_all_loads.md)
- [A list of 560 kB killed a site](list_faults_exhaust_site.md)
- [Four previews of 300 kB killed a site](previews_exhaust_site.md)
- [The console's own CSV files kept formulas](console_csv_keeps_formulas.md)
- [A passing read error destroyed sound records](passing_read_error_destroys_records.md)
- [An old backup wiped newer records from the mirror](old_backup_wipes_newer_mirror.md)
- [The restore runbook deleted the audit trail](restore_runbook_discards_trail.md)
- [The restore runbook deleted everything and restored nothing](restore_runbook_deletes_and_restores_nothing.md)
- [A data disk that was not mounted passed for an empty one](unmounted_data_passes_for_empty.md)
- [A mirror that was not mounted kept an erased patient](unmounted_mirror_keeps_patient.md)
- [A full log killed the node](full_log_kills_node.md)
- [Filling a new mirror filled the site's own disk](new_mirror_fills_the_disk.md)
- [A full mirror raised no alarm](full_mirror_raises_no_alarm.md)
- [An audit trail that failed to open was never tried again](trail_never_reopens.md)
- [One load over a slow link between hubs deposed every leader](slow_hub_link_poisons_ledger.md): a large write now changes the heartbeat as it goes.
- [Slow offers made every new leader step down](slow_offers_depose_every_leader.md): part of a message is a sign of life.
- [A welcome never arrived over a narrow line](slow_welcome_never_arrives.md): a link is dead only when no byte arrives.
- [A stranger's health checks stalled the leader](stranger_stalls_the_leader.md): health is read from what the driver has posted.
- [Strangers' messages filled a hub's memory](stranger_fills_a_hubs_memory.md): a message is bounded while it is parsed.
- [A leader that no site could reach kept office](unreachable_leader_keeps_office.md): hubs tell each other how many sites reach them.
- [One site kept a cut-off leader in office](one_site_keeps_cut_off_leader.md): a leader gives way to a hub that two more sites reach.
- [One restart while the hubs founded their cluster stopped them for good](learner_deadlocks_founding.md): a learner that is not promoted is given up.
- [A slow etcd could never found a cluster](slow_etcd_start_never_founds.md): a new member is not judged by the hubs that wait for it.
- [Hubs that were emptied in turn waited for ever](hubs_emptied_in_turn_never_recover.md): a head that no hub can reach is given up.
- [An operator's etcd outlived the hub's archive](own_etcd_outlives_no_hub.md): the same rule, with one hub or a backup.
- [One stay had two risks](empty_hours_change_risk.md), depending on whether empty hours had rows.
- [The audited site chose its own audit](site_switches_off_its_audit.md)
- [An issuer could backdate a completion](issuer_backdates_completion.md)
- [A shard that had never trained counted as serving](untrained_shards_count_as_serving.md)
- [A model that had seen no sepsis was served without a warning](model_without_sepsis_is_served.md): members did not say whether they had.
- [A hospital was ready for a learner that it could not start](ready_without_the_learner.md)
- [`evaluate` found a difference where there was none](retrained_differs_from_served.md)
- [`evaluate` took strangers for one patient](evaluate_merges_strangers.md)
- [The console downloaded a stale certificate](console_downloads_stale_certificate.md)
- [A proposal was announced as an error](proposal_prints_error.md)
- [A restored hub served a fenced patient](restored_hub_serves_fenced_patient.md)
- [An erasure completed early after a hub's disk went back in place](complete_after_hub_snapshot.md)
- [An erasure completed early on a ledger that was founded anew](stale_survivor_completes_early.md)
- [`tamsin join` deleted a member's only key](join_deletes_admitted_key.md)
- [One member could open every erasure again](member_reopens_every_erasure.md)
- [A recovery without a site looked whole](recovery_without_a_site_looks_whole.md)
- [A backup from before a recovery stopped every erasure](backup_from_before_a_recovery_stops_erasures.md)
- [Two cancelled lists still erased a stranger](two_cancelled_lists_still_erase_stranger.md)
- [A cancellation dropped another hospital's narrower link](cancel_drops_anothers_narrower_link.md)
- [A restored link was not followed](restored_link_is_not_followed.md)
- [A cancelled list came back](cancelled_list_comes_back.md)
- [A slow clock revived a cancelled list](slow_clock_revives_cancelled_list.md)
- [A later asker stood in for the first](later_asker_stands_in.md)
- [The trail named a later asker](trail_names_later_asker.md)
- [Her own link was approved at another hospital](own_link_approved_at_another_hospital.md)
- [A recovery moved the times of a complete erasure](recovery_moves_completion.md)
- [A recovery hid the oldest request](recovery_hides_oldest_request.md)
- [An executed list could be cancelled](executed_list_can_be_cancelled.md)
- [A recovery lost a notice of completion](recovery_loses_complete_notice.md)
- [Links with a placeholder deposed every leader](placeholder_links_depose_every_leader.md)
- [A nightly restoration took another list's link away](nightly_restore_drops_anothers_link.md)
- [A fenced request was lost with the ledger and one site's disk](fenced_request_dies_with_one_site.md)
- [A second recovery lost an erasure that the first had brought back](second_recovery_loses_erasure.md)
- [A restored hub erased a stranger, across a link that had been withdrawn](restored_hub_erases_stranger.md)
- [An erasure was `fenced` while a linked identifier still served](fenced_while_linked_id_serves.md)
- [An erasure was complete without a newcomer that held the patient](complete_without_newcomer.md)
- [After a year of erasures, a removal or a recovery deposed every leader](a_year_of_erasures_deposes_every_leader.md)
- [With many links, removing a hospital deposed every leader](removal_deposes_every_leader.md)
- [With many links, one emptied site deposed every leader](welcome_deposes_every_leader.md)
- [A Ray node's tunnel kept erased patients](ray_tunnel_keeps_erased.md): it outlived the runs that it had carried.
- [A killed supervisor's run kept an erased patient](killed_supervisor_keeps_erased.md): nothing swept it unless another worker started.
- [An erasure was complete while a frozen Ray node had the patient](frozen_ray_node_keeps_erased.md): the site forgot a worker that it had given up.
- [The systemd unit hid Ray from its site](unit_hides_ray_and_erasures_stall.md): erasures stalled under the unit alone.
- [Versions crowded out leases on a narrow link](versions_crowd_out_leases.md): one version at a time, sized to what the links have just carried.
- [A new leader sent the whole model again](new_leader_resends_the_model.md): sites say which parts they have, and leases are renewed ahead of the welcome.
- [One hospital that could not reach the leader stayed cut off](lone_site_stays_cut_off.md): after a minute, the leader gives way for one too.
- [A version that only lost entries named could not be traced](lost_version_cannot_be_traced.md): each site notes the versions that it serves.
- [An old hub backup beat the recovered ledger](hub_backup_from_lost_ledger.md): a ledger is founded from the last epoch first, and by length second.
- [A removed hospital could not follow a switch of model](removed_hospital_cannot_follow_switch.md)
- [A restart threw trained shards away](restart_forgets_trained_shards.md)
- [A table within the limits could still kill a site](sorted_table_kills_site.md)
- [Looking up one erasure many times could kill a site](references_exhaust_site.md)
- [An erased patient became `not_found` when the holder lost its disk with the ledger](not_found_after_holder_lost_its_disk.md)
- [A private address joined two hospitals' patients](fhir_private_address_joins_hospitals.md)
- [Correcting one Patient withdrew another person's right link](dropped_ids_withdraws_right_link.md)
- [A quotation mark that was left open swallowed the rows after it](csv_open_quote_drops_rows.md)
- [An export ignored the offset of its period](export_ignores_utc_offset.md)
- [A check of links told which other hospital had a patient](check_tells_who_is_where.md)
- [A check of links settled a system's form](check_declares_system.md)
- [Two loads joined strangers by a number in the system of `Patient.id`](split_export_in_own_system.md)
- [Correcting a chart in two steps withdrew a stranger's right link](two_corrections_withdraw_right_link.md)
- [Withdrawing dropped identifiers left two strangers joined](withdraw_leaves_strangers_joined.md)
- [A modifier on a superseded version refused the whole series](superseded_modifier_refuses_series.md)
- [A check of links forgot a list that another hospital had sent first](check_forgets_own_repeated_list.md)
- [A stay was stored under a stranger if its subject was not `Patient/ID`](fhir_stay_filed_under_stranger.md)
- [An encoded subject was not compared, and an honest merge was refused](subject_encoded_or_merged.md)
- [A merge by a record number led to a stranger's `Patient.id`](fhir_merge_by_number_reaches_anothers_id.md)
- [A worker without its site's mark outlived the site's restart](unmarked_worker_outlives_restart.md)
- [Two sites could put off every fence](two_sites_put_off_every_fence.md): a leader stays long enough to fence.
- [Links that never took their version held up every erasure](stuck_links_hold_up_every_erasure.md): the wait for them is bounded.
- [An erased patient of a backup came back into the model](unreadable_backup_revives_erased_patient.md)
- [Compaction removed records that had just become readable again](compaction_removes_records_that_came_back.md)
- [The runbook still deleted everything where records lay on another disk](restore_runbook_empties_linked_data.md)
- [An erasure had one time of its fence in the status, and another in its certificate](certificate_has_another_fence_time.md)
- [A hub that was frozen completed an erasure early](frozen_hub_completes_early.md)
- [A holder with only its mirror current passed for heard](mirror_holder_passes_for_heard.md)
- [Two newcomers were each other's witness](newcomers_witness_each_other.md)
- [Damaged copies were not fetched again after a recovery](damaged_copies_stay_lost_after_a_recovery.md)
- [`tamsin missing` blamed a ledger that was never lost](missing_blames_the_ledger.md)
- [A long list of linked ids stalls the leader](linked_list_stalls_the_leader.md)
- [Checkpoints on a detached disk escaped their purge](detached_checkpoints_escape_purges.md)
- [A repeated `tamsin join` had a holder taken for empty](repeated_join_passes_for_empty.md)
- [A follower that was paused made a cold start](paused_follower_starts_cold.md)
- [`tamsin recover --without` succeeded and did nothing](early_consent_is_dropped.md)
- [A loss that was written off came back with every recovery](written_off_loss_returns.md)
- [A lost removal that came back ended the wait for a holder](returned_removal_ends_the_wait.md)
- [A newcomer that had lost nothing said `records_missing`](first_load_precedes_the_stamp.md)
- [A disk that was lost in the middle of a recovery was not missed](halt_hides_lost_records.md)
- [An emptied site that a recovery left out named too few patients](left_out_empty_site_names_too_few.md)
- [An old mirror passed for current](old_mirror_passes_for_current.md)
- [An older FHIR export brought back a stay that was entered in error](older_export_revives_retracted_stay.md)
- [Records that were sent again before the halt kept revisions that recur](resend_before_halt_recurs.md)
- [A mirror from a lost history passed for newer than the ledger](old_mirror_from_lost_history.md)
- [A mirror from a higher epoch passed for newer than everything](mirror_from_higher_epoch.md)
- [A backup from a lost history passed for newer than the ledger](backup_from_lost_history_passes_for_newer.md)
- [A site that started empty threw away its witness of the ledger's loss](witness_wiped_by_empty_disk.md)
- [A hub's backup from a lost history outranked a whole site](hub_backup_from_lost_history.md)
- [One large hospital's quota kept every hospital halted](quota_holds_halt.md)
- [A quota swallowed an operator's `--without`](quota_swallows_without.md)
- [A spelling with spaces held up an erasure](padded_spelling_holds_up_an_erasure.md)
- [A spelling with spaces was erased though the review left it out](padded_spelling_escapes_its_review.md)
- [One withdrawn spelling hid the others](withdrawn_spelling_hides_the_others.md)
- [An erasure missed an id with outer spaces after a recovery without its holder](padded_unheard.md)
- [A run that the ledger had lost was never listed again](lost_ledger_forgets_a_run.md)
- [A snapshot from the middle of a run hid whom it was sent later](snapshot_understates_a_run.md)
- [Hubs that were rolled back within four seconds forgot a request](quick_rollback_goes_unnoticed.md)
- [A rebooted follower made a restart wait for a hospital](rebooted_follower_holds_up_a_restart.md)
- [Emptied hubs passed for new though one remembered the ledger](emptied_hubs_outvote_a_witness.md)
- [A member from a lost history stopped the cluster](member_from_a_lost_history.md)
- [One person passed their limit just after `data/` was restored](limit_forgotten_after_restore.md)
- [After a lost disk, notices lacked their reference](webhook_loses_reference.md)
- [A restore onto a nearly full disk revived a cancelled list](nearly_full_restore_revives_cancelled_list.md)
- [A site whose disk was nearly full deposited nothing](full_disk_deposits_nothing.md)
- [Over a narrow link an emptied site never got its trail back](narrow_link_never_returns_trail.md)
- [The restore took another hospital's trail](restore_takes_anothers_trail.md)
- [The Python client erased more than it previewed, and misreported a large frame](python_client_gaps.md)
- [A site whose link was a little behind skipped the version that its lease covered](late_site_skips_its_version.md)
- [A second federation's hub destroyed the ledger in a shared etcd](second_federation_wipes_etcd.md)
- [The upgrade from 9c4fe45 stopped every Python learner](upgrade_strands_python_learner.md)
- [One hospital's layout stopped predictions everywhere](layout_stops_everyone.md)
- [Nothing told a removed hospital to recover](removed_audit_after_recovery.md)
- [The restore filled the disk with copies of the trail](restore_unpacks_every_trail.md)
- [The restore took a trail's backup for one of the records](restore_named_trail.md)
- [An approval and a cancellation both succeeded](approval_and_cancellation_both_succeed.md)
- [An audit with the site's own worker exited with 0](audit_passes_site_whose_worker_uses_erased_patient.md)
- [A chart whose draft was cancelled was erased by another number](cancelled_chart_is_erased_when_it_gains_another_number.md)
- [Cancelling one person's draft dropped another's](cancelling_one_draft_drops_another.md)
- [Carriers beyond the 65th were in no draft](carriers_beyond_65_are_in_no_draft.md)
- [A case that was named like a batch suspended the limit on age](case_named_retention_suspends_limit.md)
- [A chart that no draft showed left the model](chart_in_no_draft_leaves_the_model.md)
- [A chart stayed set aside with no draft](chart_stays_set_aside_with_no_draft.md)
- [A chart that a draft showed stayed in the model](chart_that_a_draft_shows_stays_in_the_model.md)
- [A chart that stated nothing was erased with a stranger](chart_without_traits_is_erased_with_stranger.md)
- [Charts that were merged into an erased id stopped the network](charts_merged_into_erased_id_stop_the_network.md)
- [Closed hospitals stopped requests for good](closed_hospitals_stop_requests_for_good.md)
- [A copy of a stay outlived its patient's erasure](copy_of_stay_outlives_its_patients_erasure.md)
- [A dead learner kept another hub out](dead_learner_keeps_another_hub_out.md)
- [A restore lost the erasure of a patient who had left a registry's list](departed_patient_is_kept_erased_but_is_not.md)
- [`?dry_run=true` erased a patient for good](dry_run_parameter_erases.md)
- [Five more routes erased in spite of `?dry_run=true`](dry_run_parameter_erases_on_five_more_routes.md)
- [A duration's seconds were stored as hours](duration_column_read_as_hours.md)
- [An emptied hub and site stored an erased patient](emptied_hub_and_site_store_erased_patient.md)
- [An erased stay kept `records_missing` true](erased_stay_keeps_records_missing.md)
- [An erased stay returned under a merged chart](erased_stay_returns_after_a_merge.md)
- [An erased stay's results came back under an earlier stay](erased_stays_results_return_under_open_encounter.md)
- [An erasure reported two times of acceptance](erasure_reports_two_times_of_acceptance.md)
- [Exports applied in the order of their names](exports_out_of_order_undo_corrections.md)
- [An EHR's fast clock let an old chart undo a correction](fast_clock_lets_old_chart_erase_stranger.md)
- [A few large drafts hid all later ones](few_drafts_hide_all_later_ones.md)
- [A rounded number was stored as a date](float32_date_is_stored_a_day_out.md)
- [Founding the ledger anew filled etcd for good](founding_anew_fills_etcd_for_good.md)
- [A site served while a full disk kept an erased stay](full_disk_keeps_erased_stay.md)
- [After a gateway's error, the command said that nothing was accepted](gateway_error_says_nothing_was_erased.md)
- [A higher lactate lowered the risk of `mlp`](higher_lactate_lowers_the_risk.md)
- [A file of inputs had an erased stay](inputs_file_has_an_erased_stay.md)
- [A file of inputs had stays that waited in a draft](inputs_file_has_stays_that_wait_in_a_draft.md)
- ["Keep erased" was confirmed for a patient who was never erased](keep_erased_is_confirmed_for_patient_in_draft.md)
- [Labelling a second stay had the first refused](labelling_second_stay_refuses_ordered_series.md)
- [Another hospital's label was stored for this hospital's stay](labels_of_another_hospital_are_taken.md)
- [A large frame gave one stay two dates](large_frame_takes_two_dates_of_one_stay.md)
- [A stranger's late chart was erased by a linked number](late_chart_of_stranger_is_erased_by_a_linked_number.md)
- [A mirror that was read late brought back a lifted limit](late_mirror_revives_a_lifted_limit.md)
- [A limit could not be lifted while it erased](limit_cannot_be_lifted_while_it_erases.md)
- [A limit erased by a backup's date while anybody's records might be missing](limit_erases_by_old_date_after_unknown_loss.md)
- [A limit on age erased other stays than its preview had shown](limit_erases_other_stays_than_its_preview.md)
- [A limit on age vanished without a word](limit_on_age_vanishes_with_trail_and_ledger.md)
- [A linked erasure stopped all predictions until the founders started](linked_erasure_stops_all_predictions_until_founders_start.md)
- [A list erased other identifiers than its preview showed](list_erases_other_than_its_preview.md)
- [A row of another hospital erased a stranger's stay](list_of_stays_ignores_hospital_column.md)
- [A list with row numbers erased nobody](list_with_row_numbers_erases_nobody.md)
- [A listed pipeline was served with other risks than its own](listed_pipeline_serves_other_risks.md)
- [A feed's links hung another hospital's list of drafts](load_token_hangs_list_of_drafts.md)
- [A feed's link erased another hospital's patient](load_tokens_link_erases_stranger.md)
- [A long page of copies never went back](long_page_of_copies_never_goes_back.md)
- [A lost reply hid what a registry's list had changed](lost_reply_hides_registrys_difference.md)
- [Merged charts hung every hub](merged_charts_hang_every_hub.md)
- [A missing date of birth contradicted every date](missing_birth_date_from_pandas_stops_erasure.md)
- [A mistyped merge erased a stranger at another hospital](mistyped_merge_erases_stranger_elsewhere.md)
- [An officer was the second person to her own charts](officer_approves_drafts_of_her_own_charts.md)
- [An old table had a recent stay erased for its age](old_table_has_a_recent_stay_erased_for_its_age.md)
- [An older export brought back a merge that was undone](older_export_restores_undone_merge.md)
- [An older export undid the correction of a date](older_export_undoes_corrected_date.md)
- [One broken link cost the quorum](one_broken_link_costs_the_quorum.md)
- [One fast start of a hub kept later drafts from falling due](one_fast_start_of_a_hub_keeps_later_drafts_from_falling_due.md)
- [One person erased many stays through the limit on age](one_person_erases_stays_through_retention.md)
- [The owner of a number asked, and was not erased](owner_of_number_asks_and_is_not_erased.md)
- [Spaces after an encounter's id brought an erased stay back](padded_encounter_brings_erased_stay_back.md)
- [A plain `tamsin recover` halted a sound ledger](plain_recover_halts_a_sound_ledger.md)
- [Categorical ids crashed the Python client](polars_categorical_ids_crash_the_client.md)
- [A preliminary result beat its correction](preliminary_result_beats_its_correction.md)
- [A pulmonary pressure was read as the blood pressure](pulmonary_pressure_read_as_blood_pressure.md)
- [The Python client gave up when a connection broke](python_client_gives_up_when_site_dies_mid_upload.md)
- [The Python client erased a frame's heading](python_erase_takes_a_frames_heading_for_the_patient.md)
- [A refused frame was loaded in part](python_load_with_bad_cell_is_applied_in_part.md)
- [A test of Ray failed whenever some process ended at the wrong moment](ray_test_fails_when_a_process_ends.md)
- [A recovery gave an addendum to a holder that was on time](recovery_gives_addendum_to_holder_that_was_on_time.md)
- [A recovery without one of two hospitals denied its request](recovery_without_one_of_two_denies_its_request.md)
- [Refused charts had erased a patient](refused_charts_are_kept_and_erase.md)
- [A refused request kept its first links](refused_links_are_kept_and_erase.md)
- [A registry's button erased more than its review showed](registry_button_erases_more_than_its_review.md)
- [A registry's list exited with 0 while a patient's charts waited in a draft](registry_list_exits_0_with_patient_unerased.md)
- [A registry's reference could keep an erased patient's id](registry_reference_keeps_erased_id.md)
- [A request that got 503 erased for good](request_that_got_503_erases_for_good.md)
- [A resend in pieces never ended the alarm after a stay's erasure](resend_in_pieces_never_ends_the_alarm.md)
- [A restored site forgot a time, and took an older table](restore_forgets_times_and_older_table_wins.md)
- [A successor that was restored by the runbook stored an erased stay](restored_successor_stores_erased_stay.md)
- [A retried approval erased a stranger](retried_approval_erases_a_stranger.md)
- [A mirror that returned lost a corrected date](returning_mirror_loses_corrected_date.md)
- [A reviewed request came back from a lost ledger without its linked ids](reviewed_request_returns_without_its_links.md)
- [A rollback lost a registry's decision without a gap](rollback_loses_registry_decision_without_gap.md)
- [A rolled-back keeper let a complete erasure change its times](rolled_back_keeper_lets_complete_erasure_change_its_times.md)
- [A search named only four drafts](search_names_only_four_drafts.md)
- [A scikit-learn search passed the check and was not exact](search_over_estimators_is_not_exact.md)
- ["Send for approval" erased at once](send_for_approval_erases.md)
- [The shortest lease refused healthy predictions](shortest_lease_refuses_healthy_predictions.md)
- [A snapshot hid a longer lease, and a fence was false](snapshot_hides_longer_lease_and_fence_is_false.md)
- [The status was green while every request was refused](status_is_green_while_every_request_is_refused.md)
- [A status named only four drafts](status_names_only_four_drafts.md)
- [A stay outlived its erasure at the predecessor](stay_outlives_its_erasure_at_the_predecessor.md), and [how an erasure reaches a stay under another hash](../decisions/a-stays-aliases.md)
- [A successor refused loads once its predecessor had no patient left](successor_refuses_loads_once_its_predecessor_is_empty.md)
- [An erased stay with an accent returned in capitals](erased_stay_with_an_accent_returns_in_capitals.md)
- [An old table undid a correction made since the loss](old_table_undoes_a_correction_made_since_the_loss.md)
- [A resend over a backup ended the alarm with a mistyped date](resend_over_a_backup_ends_alarm_with_mistyped_date.md)
- [A resend made a site leave out later corrections](resend_makes_site_leave_out_later_corrections.md)
- [A successor without the former secret stored an erased stay](successor_stores_erased_stay.md)
- [A successor took a damaged former secret, and stored an erased stay](successor_takes_a_damaged_former_secret_and_stores_erased_stay.md)
- [The changelog left out an action of the audit trail](trail_has_an_action_that_the_changelog_omits.md)
- [A list's trailer was erased as a patient](trailer_of_list_counts_as_patient.md)
- [A true link made an erasure take the other twin](true_link_makes_erasure_take_the_other_twin.md)
- [Two numbers erased two charts of one hospital](two_numbers_erase_two_charts_of_one_hospital.md)
- [Two rolled-back sites hid a lost erasure](two_rolled_back_sites_hide_lost_erasure.md)
- [An undated chart undid a dated correction](undated_chart_undoes_correction_and_erases_stranger.md)
- [A retry without a time undid a dated correction](undated_retry_undoes_dated_correction.md)
- [An upgrade fed `mlp`'s members other inputs, under the same version](upgrade_scrambles_mlp_members.md)
- [After an upgrade, a federation waited for hospitals that it had removed long ago](upgrade_waits_for_removed_hospitals.md)
- [An upgraded erasure lost its addendum with the ledger](upgraded_erasure_loses_its_addendum.md)
- [An erasure that was open during an upgrade lost its `fenced_at`](upgraded_erasure_loses_its_fence_time.md)
- [`verify` exited with 0 for a person who was not wholly erased](verify_passes_person_who_is_not_wholly_erased.md)
- [A batch that had waited erased a stay whose date was corrected meanwhile](waiting_batch_erases_stay_whose_date_was_corrected.md)
- [An audit passed records that were kept as `give-up-unreadable`](audit_passes_erased_records_under_the_consent_files_name.md)
- [A cancelled draft ended a departure's wait](cancelled_registry_draft_drops_a_waiting_departure.md)
- [A change of leader made a waiting lookup fail](change_of_leader_makes_waiting_lookup_fail.md)
- [An emptied site exported an empty trail](emptied_site_exports_an_empty_trail.md)
- [Saving a command's output counted as consent to erase](erase_at_a_terminal_does_not_ask_if_output_is_saved.md)
- [An approved list was exported in its draft's period](export_dates_approved_list_by_its_draft.md)
- [A lapsed invitation was called good, and later worked again](lapsed_invitation_is_called_good_and_later_revives.md)
- [A form was fixed for good with no line in any trail](load_token_fixes_a_form_without_trace.md)
- [A crash lost look-ups of a patient from the trail](lookups_by_patient_are_lost_from_trail.md)
- [A removal stranded a waiting list](removal_strands_a_waiting_list_of_erasures.md)
- [A removal hid every other trouble](removed_hospitals_status_hides_why_its_erasures_are_stuck.md)
- [A second start before a recovery hid the trail's loss](restart_before_recovery_hides_the_trails_gap.md)
- [A restore merged a pilot's trail, whose limit on age erased real stays](restore_merges_a_pilots_trail_and_erases_real_stays.md)
- [A rollback just after a request lost its case, with no gap](rollback_after_request_loses_its_case_without_gap.md)
- [A search by patient missed her stays](search_by_patient_misses_erased_stays.md)
- [A crash lost the preview of a stay from the trail](stay_preview_leaves_no_trace.md)
- [The end of a drafted list was erased without a second person](tail_of_drafted_list_is_erased_without_second_person.md)
- [A write-off with a federation's folder hit the first hospital](write_off_with_a_federations_folder_hits_site_1.md)
- [A card took a bed in intensive care for a ward](card_drops_hours_in_a_bed_whose_unit_is_not_prefetched.md)
- [Closing an Encounter had its whole series refused](closing_an_encounter_refuses_its_whole_series.md)
- [A dated reference was refused for a long list](dated_reference_is_taken_for_an_id.md)
- [A packed file was evaluated at another hospital](evaluate_gives_packed_file_to_another_hospital.md)
- [An increment was stored as a whole stay](fhir_increment_is_stored_as_whole_stay.md)
- [Two exports that adjoin were refused for a gap](adjoining_export_windows_count_as_a_gap.md)
- [An export of Patients alone passed for the full export](export_of_patients_alone_passes_for_the_full_export.md)
- [A folder between two exports hid a missing increment](folder_between_exports_hides_a_missing_increment.md)
- [A fresh export of Patients made old results the newest](export_of_patients_makes_old_results_the_newest.md)
- [An older export can undo a sex that only Patients corrected (open)](older_export_undoes_a_sex_that_only_patients_corrected.md)
- [A second Group's increment passes without its full export](second_groups_increment_passes_without_its_full_export.md)
- [A mere check of a load erased a rewritten number](check_only_load_erases_a_rewritten_number.md)
- [Whole hours were refused as fine decimals](whole_hours_as_fine_decimals_are_refused.md)
- [A stay without a subject could not be replaced](stay_without_a_subject_cannot_be_replaced.md)
- [A joined export that began with its log was refused](joined_export_that_begins_with_its_log_is_refused.md)
- [Named files of two exports hid their manifests](named_files_of_two_exports_hide_their_manifests.md) (open)
- [Named files brought in a folder that was not named](named_files_bring_in_a_folder_that_was_not_named.md)
- [A narrow increment made an old full export the newest](narrow_increment_makes_an_old_full_export_the_newest.md)
- [Named files still hid their manifest](named_files_still_hide_their_manifest.md) (open)
- [A card dropped a panel's contained results in silence](card_drops_a_panels_contained_results_in_silence.md)
- [A card counted the hours after intensive care whose period had only an end](card_counts_hours_after_intensive_care_whose_period_has_only_an_end.md)
- [A card took a contained Patient's reading for the patient's own](card_takes_a_contained_patients_reading_for_the_patients_own.md)
- [A card took a pressure named PAP or CVP for the blood pressure](card_takes_a_pressure_named_pap_or_cvp_for_the_blood_pressure.md)
- [A stay with too many hours, out of order, was loaded in part](stay_with_too_many_hours_in_any_order_is_loaded_in_part.md)
- [Two full exports in one folder had the time of the older](parent_folder_of_full_exports_with_other_requests_is_one_old_export.md) (open)
- [A parent folder of exports was refused for a log that lay apart](parent_folder_of_exports_with_a_log_of_its_own_is_refused.md)
- [A site of d5d8d780 refused assumed times, and nothing said why](earlier_site_refuses_assumed_times_without_the_cause.md)
- [A later full export hid a missing deletion](later_full_export_hides_a_missing_deletion.md) (open)
- [A file that the log listed was missing unnoticed](file_that_the_log_lists_is_missing_unnoticed.md)
- [A late increment outdated a reinstated stay](late_increment_outdates_a_reinstated_stay.md)
- [A value that was corrected before a fresh start could not be retracted](value_corrected_before_a_fresh_start_cannot_be_retracted.md)
- [A series that was named by its parent folder was refused](series_in_one_folder_is_refused.md)
- [Unchanged labels were refused after a stay's start had moved back](unchanged_labels_are_refused_after_a_start_has_moved_back.md)
- [A load with a standby's id was applied in part](load_with_a_standbys_id_is_applied_in_part.md)
- [A deletion that followed a later full export refused the series](deletion_that_follows_a_later_full_export_refuses_the_series.md)
- [An overlapping increment was refused, and the advice removed records](overlapping_increment_by_post_is_refused_and_the_advice_removes_records.md)
- [A later full export hid the deletion of a whole stay](later_full_export_hides_the_deletion_of_a_whole_stay.md) (open)
- [A fresh start let the former series undo a correction](fresh_start_lets_the_former_series_undo_a_correction.md)
- [Named files with a folder of deletions were refused](named_files_with_a_deleted_folder_are_refused.md)
- [A series of files beside one log was refused](series_of_files_beside_one_log_is_refused.md)
- [An old file took the time of a newer manifest beside it](old_file_takes_the_time_of_a_newer_manifest_beside_it.md)
- [A parent folder of full exports was read as one old export](parent_folder_of_full_exports_is_read_as_one_old_export.md)
- [One late result let a Group's increment pass without its full export](one_late_result_lets_a_groups_increment_pass_without_its_full_export.md) (open)
- [An erased placeholder refused the nightly table](erased_placeholder_now_refuses_the_nightly_table.md)
- [A placeholder whose hours descended was loaded in part](placeholder_whose_hours_descend_is_loaded_in_part.md)
- [A FHIR load with a standby's id was applied in part](fhir_load_with_a_standbys_id_is_applied_in_part.md)
- [Two headers or trailers were erased as patients](two_headers_or_trailers_are_erased_as_patients.md)
- [A deleted Encounter's date kept the alarm on after a resend](deleted_encounters_date_keeps_the_alarm_after_its_series_is_sent_again.md)
- [An hour that was emptied before a fresh start refuses the new series](hour_emptied_before_a_fresh_start_refuses_the_new_series.md) (open)
- [Replaced labels returned with a moved start](replaced_labels_return_with_a_moved_start.md)
- [Replaced labels return after a moved start was loaded](replaced_labels_return_after_a_moved_start_was_loaded.md) (open)
- [A start that moves back by minutes refuses unchanged labels](start_that_moves_back_by_minutes_refuses_unchanged_labels.md) (open)
- [A resent removal with another date keeps the alarm on](resent_removal_with_another_date_keeps_the_alarm_for_good.md) (open)
- [A retraction that came first keeps the alarm on after a resend](retraction_that_came_first_keeps_the_alarm_after_its_series_is_sent_again.md) (open)
- [`tamsin erase` warned of a try that had made no connection](erase_warns_of_a_try_that_made_no_connection.md)
- [Erasing a stay named unrelated hospitals as unsure](erasing_a_stay_names_unrelated_hospitals.md)
- [An alias that two stays shared dropped out after a recovery](shared_alias_drops_out_after_a_recovery.md)
- [`--fhir-replace` refuses the newest of separate exports of results (open)](replacement_refuses_separate_exports_of_results.md)
- [A stay that d5d8d780 dated by an export of Patients refused its own series](stay_dated_by_an_export_of_patients_refuses_its_own_series.md) (open)
- [A retraction got another selection's time](retraction_in_a_second_selection_gets_the_firsts_time.md)
- [A late increment made the whole series outdated](late_increment_makes_the_whole_series_outdated.md)
- [Fresh Patients let an old export undo a retraction](fresh_patients_let_an_old_export_undo_a_retraction.md)
- [A full export without a manifest left its series without a time](full_export_without_a_manifest_undates_a_groups_series.md)
- [A stay kept the time of its full export for good](stay_of_a_continued_export_refuses_new_labels_for_good.md)
- [`--as-of` made the oldest chart of a series the newest](as_of_of_a_series_makes_an_old_merge_the_newest.md)
- [A load with an unclaimed number was applied in part](load_with_an_unclaimed_number_is_applied_in_part.md)
- [An export without a manifest can be loaded in part](export_without_a_manifest_is_loaded_in_part.md) (open)
- [A deleted Observation stays if its full export is not named](deleted_observation_stays_without_its_full_export.md) (open)
- [A `.netrc` file replaced the Python client's token](netrc_replaces_the_python_clients_token.md)
- [The Python client erased before it refused an unknown `wait`](python_erases_before_it_refuses_its_wait.md)
- [The console called an edited list the same as the draft](console_calls_an_edited_list_the_same_as_the_draft.md)
- [A damaged Parquet page was stored despite its checksum](damaged_parquet_page_is_stored_despite_its_checksum.md)
- [A stay without a subject was stored under whomever the labels named](stay_without_a_subject_is_stored_under_a_stranger.md)
- [Naming an export's files hid its manifest](named_files_hide_their_manifest.md) (open)
- [An increment without changes stopped the series](empty_increment_stops_the_series.md)
- [A retracted visit cut off an open stay for good](cancelled_visit_still_cuts_off_an_open_stay.md)
- [A cancelled Encounter could not be reinstated](reinstated_encounter_is_refused_for_good.md)
- [A series with logs and no manifests hid a missing increment](series_with_logs_alone_hides_a_missing_increment.md)
- [Another unit's export, or a deleted Patient, hid a missing increment](deleted_patient_or_another_group_covers_and_dates_a_series.md)
- [A full export with a wider filter was stored under an older time](full_export_with_a_wider_filter_has_no_time.md)
- [An older export brought back a stay that an export of Encounters had retracted](retraction_in_an_export_of_encounters_has_no_time.md)
- [An onset of 1970 made a healthy stay septic](placeholder_onset_labels_stay_septic.md)
- [A copy of a PhysioNet file outlived its patient's erasure](psv_copy_outlives_its_patients_erasure.md)
- [The Python client answered for each letter of an id](python_client_misreads_one_id_and_rows_of_a_frame.md)
- [A gateway's page passed for a confirmation](python_takes_a_gateways_page_for_a_confirmation.md)
- [A refused `tamsin load` was applied in part](refused_tamsin_load_is_applied_in_part.md)
- [A series with a missing day passed for whole](series_that_lacks_an_increment_passes_for_whole.md)
- [An export without identifiers took the numbers from charts](subsetted_export_strips_numbers_and_erasure_misses.md)
- [Erasures stayed open when a pipeline raised on what was left](erasures_stay_open_when_pipeline_raises_on_few_cases.md)
- [An implausible load by HTTP moved every hospital's risks](implausible_http_load_moves_every_hospitals_risks.md)
- [Members that had seen no sepsis gave no warning](members_that_saw_no_sepsis_give_no_warning.md)
- [New features dropped the chosen weight](new_features_drop_the_chosen_weight.md)
- [A new layout took over without its members](new_layout_takes_over_without_its_members.md)
- [A patient was loaded while a standby was being installed](patient_loaded_while_standby_is_installed.md)
- [A removed hospital served again from its standby](removed_hospital_serves_again_from_standby.md)
- [A hospital that does not contribute cut the members' weight](silent_hospital_cuts_members_weight.md)
- [A standby served a patient who was erased elsewhere](standby_serves_patient_erased_elsewhere.md)
- [An approval from before the upgrade erased the next chart](approval_from_before_the_upgrade_erases_the_next_chart.md)
- [A correction with the same time was dropped, and a stranger was erased](correction_with_the_same_time_is_dropped_and_stranger_erased.md)
- [An erasure was complete while the patient's other chart waited in a draft](erasure_completes_while_a_match_waits.md)
- [The owner of a number asked, and his linked chart was not erased](linked_owner_of_number_asks_and_is_not_erased.md)
- [A list of charts with placeholders stopped the network](list_of_charts_with_placeholders_stops_the_network.md)
- [An erasure ended as `not_found` while a hospital could not say whom it had lost](not_found_while_a_hospital_is_unsure.md)
- [An officer approved the reopened drafts of her own charts](officer_approves_reopened_drafts_of_her_own_charts.md)
- [A wrong link of an earlier release erased a stranger](old_link_erases_stranger.md)
- [A recovery gave an approved draft's id to another draft](recovery_gives_an_approved_drafts_id_to_another.md)
- [An undated number made an erasure take the twin, and miss the patient](undated_number_makes_erasure_take_the_twin_instead.md)
- [Abandoned checks of a standby's file killed a site](abandoned_standby_checks_kill_site.md)
- [Abandoned previews of stays killed a site](abandoned_stay_previews_kill_site.md)
- [Approving a registry's drafts in one call killed a site](approving_a_registrys_drafts_kills_site.md)
- [A token that may only read filled a hub's disk](audit_token_fills_the_hub.md)
- [A list with many columns to ignore held up predictions](audit_tokens_list_holds_up_predictions.md)
- [Correcting an erased chart's merge erased a stranger](correcting_an_erased_charts_merge_erases_stranger.md)
- [A large frame gave a padded stay two dates](large_frame_takes_two_dates_of_a_padded_stay.md)
- [A list of numbers in two groups was refused](list_of_numbers_in_two_groups_is_refused.md)
- [A date of birth of 5 MB froze a site](long_birth_date_freezes_site.md)
- [An older version of an erased chart erased a stranger](older_version_of_erased_chart_erases_stranger.md)
- [A registry's list within the limits killed a site](registry_list_kills_site.md)
- [A repeated list kept a site from starting](repeated_list_keeps_site_from_starting.md)
- [A scaler after a one-hot encoder served other risks than were trained](scaler_after_one_hot_step_serves_other_risks.md)
- [Two unknown dates of birth agreed, and a stranger was erased](unknown_birth_dates_agree_and_erase_a_stranger.md)
- [Exports that nobody read killed a site](unread_exports_kill_site.md)
- [Many calls for drafts or certificates overwhelmed a site](drafts_and_certificates_take_no_room.md)
- [An emptied site took all its deposits into memory at once](emptied_site_holds_all_its_deposits.md)
- [A change of leader filled every hospital's reserve again](new_leader_refills_the_reserve.md)
- [A welcome listed every erasure that a site owed, in one message](welcome_lists_every_owed_erasure.md)
- [A site's memory grew with every erasure](sites_memory_grows_with_every_erasure.md)
- [A busy Ray node never started a worker](busy_ray_node_never_starts_a_worker.md)
- [The default layout is over a point below pooled training](default_layout_is_over_a_point_below_pooled_training.md)
- [The default weight made a model worse than its base](default_weight_is_worse_than_the_base.md)
- [Retraining at one hospital of a few cost the others over a point](retraining_at_one_hospital_costs_the_others_a_point.md)
- [A candidate whose every export raised was ready](candidate_whose_every_export_raises_is_ready.md)
- [Without a base, a storm elsewhere cost many points and caused no refusal](without_a_base_a_storm_elsewhere_costs_many_points_unrefused.md)
- [One hospital's first training stopped all after an erasure elsewhere](first_training_at_one_hospital_stops_all_after_an_erasure_elsewhere.md)
- [A site that was away refused for good over another's trimmed member](site_that_was_away_refuses_for_good_over_anothers_trimmed_member.md)
- [One hospital dying while members travelled stopped the others](one_hospital_dying_while_members_travel_stops_the_others.md)
- [A standby missed its patient in a system that was declared later](standby_misses_its_patient_in_a_system_declared_later.md)
- [A member outlasted its approved time under a leader with a slow clock](member_outlasts_its_time_under_a_slow_clock.md)
- [A hospital that a recovery left out was missing without a warning](hospital_left_out_of_a_recovery_is_missing_without_a_warning.md)
- [A site that started in a storm answered many points worse](site_that_starts_in_a_storm_without_a_base_answers_poorly.md)
- [An earlier request lagged behind a linked identifier after a recovery](earlier_request_lags_after_a_linked_id_is_lost.md)
- [The last keeper got no lease after the other two were removed](last_keeper_gets_no_lease_after_two_removals.md)
- [An erasure let a failed layout or candidate take over](erasure_lets_a_failed_layout_or_candidate_take_over.md)
- [A candidate whose members were all unsound was ready](candidate_whose_members_are_all_unsound_is_ready.md)
- [A layout whose shards got no model took over](layout_whose_shards_get_no_model_takes_over.md)
- [An audit failed an honest site whose layout was held back](audit_fails_an_honest_site_whose_layout_is_held_back.md)
- [A larger budget was never ready beside a layout that needed it](larger_budget_is_never_ready_beside_a_layout_that_needs_it.md)
- [A site was ready for a candidate with which it could not answer](candidate_that_drops_the_base_is_ready_without_any_member.md)
- [The shards of a hospital without records were counted](empty_hospitals_shards_are_counted.md)
- [An export that `train` made escaped the check of exactness](export_made_in_train_escapes_the_check_of_exactness.md)
- [An unknown system in a second installation left a standby of an erased patient](unknown_system_in_a_reinstall_leaves_standby_of_erased_patient.md)
- [A standby missed its patient at a hospital that joined later](standby_misses_its_patient_at_a_newcomer.md)
- [An erasure stayed open while a learner's own `train` raised](erasure_stays_open_while_own_train_raises.md)
- [A member outlasted its time when the hub and the holder restarted](member_outlasts_its_time_when_hub_and_holder_restart.md)
- [A learner's killed child was blamed on the records](killed_helper_is_blamed_on_the_records.md)
- [The judge of chaos took a refused load for a confirmed one](chaos_takes_a_refused_load_for_a_confirmed_one.md)
- [An earlier release's audit accused an honest upgraded site](earlier_audit_fails_an_honest_upgraded_site.md)
- [A lookup waited for an erasure that was complete](lookup_waits_for_an_erasure_that_is_complete.md)
- [A waiting lookup after a recovery stalled the leader](waiting_lookup_after_a_recovery_stalls_the_leader.md)
- [A hub that had been cut off was ready before it had read again](hub_is_ready_with_a_stale_ledger.md)
- [An error of the records was taken for the machine's](error_of_the_records_is_taken_for_the_machines.md)
- [Erasures stayed open when a learner's `build` or export raised](erasures_stay_open_when_build_or_export_raises.md)
- [A refused installation left a standby of an erased patient in place](refused_reinstall_leaves_standby_of_erased_patient.md)
- [A hidden child of a lost run kept an erased patient](hidden_child_of_lost_run_keeps_erased_patient.md)
- [A learner that caught its fit's error stopped for good after the upgrade](learner_that_catches_its_fits_error_stops_for_good.md)
- [`tamsin evaluate --retrain` trained on a removed hospital](evaluate_retrains_a_removed_hospital.md)
- [No worker trained under `hidepid`](no_worker_trains_under_hidepid.md)
- [A Ray node with a host name stopped all training](ray_node_with_a_name_stops_all_training.md)
- [A restart dropped the old layout early](restart_drops_old_layout_early.md)
- [A site waited for ever beside a free Ray node](site_waits_for_ever_beside_a_free_ray_node.md)
- [A switch was carried out when sites were no longer ready](switch_is_approved_when_no_longer_ready.md)
- [An upgrade stopped a learner that had its own `threads`](upgrade_stops_learner_with_own_threads.md)
- [Charts behind many drafts stayed in the model](charts_behind_many_drafts_stay_in_the_model.md)
- [Drafts' ids repeated while the hub's clock was behind the ledger's order](draft_ids_repeat_while_the_clock_is_behind.md)
- [An erasure took a chart that its preview had not shown](erasure_takes_a_chart_that_its_preview_did_not_show.md)
- [A mistyped merge on a merged-away chart erased a stranger](mistyped_merge_on_merged_away_chart_erases_stranger.md)
- [A mistyped number joined a stranger to an earlier merge](mistyped_number_joins_stranger_to_an_earlier_merge.md)
- [A recovery returned a draft's chart to the model](recovery_returns_a_drafts_chart_to_the_model.md)
- [The records of a mistyped number's true owner were dropped](true_owner_of_mistyped_number_is_suppressed.md)
- [After the upgrade, a chart that no draft would erase stayed out of the model](upgrade_keeps_a_chart_out_that_no_draft_would_erase.md)
- [The addendum of a linked id was never announced](addendum_of_linked_id_is_never_announced.md)
- [`tamsin drafts approve` exited with 0 while part of the person was left](approval_exits_0_with_a_draft_left.md)
- [The audit of a certificate failed an honest site whose patients had equal rows](audit_fails_honest_site_with_equal_rows.md)
- [A backup from before a gap was marked hid the loss](backup_before_the_mark_of_a_gap_dates_it_too_late.md)
- [A batch's file passed with certificates left out](batch_file_passes_with_certificates_left_out.md)
- [The console showed a stay as a patient, lost what was typed, and contradicted itself](console_shows_a_stay_as_a_patient.md)
- [Over a narrow link, large pieces of the trail never came back](narrow_link_never_returns_large_pieces_of_trail.md)
- [The runbook's restore deleted later audit reports](restore_deletes_later_audit_reports.md)
- [An erased stay of mixed case returned in capitals](erased_stay_of_mixed_case_returns_in_capitals.md)
- [The kept copy of a merged stay could not be sent again](kept_copy_of_a_merged_stay_cannot_be_sent_again.md)
- [Labels from a pipe hung or refused the load](labels_from_a_pipe_hang_or_refuse_the_load.md)
- [A limit erased one spelling of a stay whose date had been corrected](limit_erases_twin_spelling_and_recent_stay_takes_no_rows.md)
- [A mistyped onset left a stay without an end free of sepsis](mistyped_onset_of_stay_without_end_is_not_septic.md)
- [A padded feed could not end the alarm after an upgrade](padded_feed_cannot_end_records_missing_after_upgrade.md)
- [Records under a rewritten number outlived their patient's erasure](records_under_a_rewritten_number_outlive_erasure.md)
- [After a recovery, any key passed for a former secret](recovery_lets_any_key_pass_for_a_former_secret.md)
- [A resend in order had its last correction left out](resend_in_order_leaves_out_the_last_correction.md)
- [A resend out of order locked the confirmed date out](resend_out_of_order_locks_the_confirmed_date_out.md)
- [A restored site refused the resend of its lost correction](restored_site_refuses_the_resend_of_its_lost_correction.md)
- [An upgrade revived a loss that had been made good](upgrade_revives_a_loss_that_was_made_good.md)
- [An upgrade revived a loss that had been written off](upgrade_revives_a_loss_that_was_written_off.md)
- [A copy from before a write-off put removed hours in the model](copy_from_before_a_write_off_is_trained_on.md)
- [A correction was dropped in silence after a clock went back](correction_is_dropped_after_a_clock_went_back.md)
- [A second restore trained on written-off hours in silence](second_restore_trains_on_written_off_hours_in_silence.md)
- [A replacement that was sent again ended the alarm with a mistyped date](resent_replacement_ends_alarm_with_mistyped_date.md)
- [A whole stay that was sent again ended the alarm with a mistyped value](resent_whole_stay_ends_alarm_with_mistyped_value.md)
- [A removed stay's date keeps the alarm after a full resend](removed_stays_date_keeps_the_alarm_after_a_full_resend.md)
- [A stay that d5d8d780 stored under two patients got no draft](earlier_copy_of_a_stay_gets_no_draft.md)
- [A resend over a backup ended the alarm with a mistyped value](resend_over_a_backup_ends_alarm_with_mistyped_value.md)
- [A dated repeat in a resend ended the alarm with a mistyped date](dated_repeat_in_a_resend_ends_alarm_with_mistyped_date.md)
- [A successor's limit on age stopped in silence](successors_limit_on_age_stops_in_silence.md)
- [A draft of stays missed the predecessor after a lost disk](draft_of_stays_misses_the_predecessor_after_a_lost_disk.md)
- [A limit on age missed the predecessor if its secret came late](limit_on_age_misses_the_predecessor_if_its_secret_came_late.md)
- [A stay outlived its erasure at the first of two predecessors](stay_outlives_its_erasure_at_the_first_of_two_predecessors.md)
- [A repeat took the time of a request whose line was lost](repeat_takes_the_time_of_a_request_whose_line_was_lost.md) (open)
- [A padded stay outlived its erasure at the predecessor](padded_stay_outlives_its_erasure_at_the_predecessor.md)
- [A stay's restored erasure forgot the predecessor](restored_stay_erasure_forgets_the_predecessor.md)
- [A correction from before the upgrade was undone, and then kept out](upgraded_correction_is_undone_and_then_kept_out.md)
- [A date from before the upgrade went back, and a recent stay was erased](upgraded_date_goes_back_and_recent_stay_is_erased.md)
- [A padded stay from before the upgrade was taken under a second patient](upgraded_padded_stay_is_taken_under_a_second_patient.md)
- [A damaged archive let an abandoned ledger win](damaged_archive_lets_abandoned_ledger_win.md)
- [A hub with a hung disk counted as voting](hub_with_hung_disk_counts_as_voting.md)
- [A hung etcd member was kept on a busy machine](hung_member_is_kept_on_a_busy_machine.md)
- [One refused request withheld old certificates](one_refused_request_withholds_old_certificates.md)
- [A removed hospital did not report lost records](removed_hospital_does_not_report_lost_records.md)
- [A replaced hub counted before it could lead](replaced_hub_counts_before_it_can_lead.md)
- [A roster that came in parts let a lease run out](roster_in_parts_lets_a_lease_run_out.md)
- [Unreadable copies aborted a keeper](unreadable_copies_abort_a_keeper.md)
- [An unsaved erasure was counted and logged](unsaved_erasure_is_counted_and_logged.md)
- [An unsaved erasure was shown in the drafts](unsaved_erasure_is_shown_in_drafts.md)
- [A waiting lookup returned early beside a draft](waiting_lookup_returns_early_beside_a_draft.md)
- [Dates of birth of six digits contradicted nothing, and a stranger was erased](short_birth_dates_contradict_nothing_and_erase_a_stranger.md)
- [An old backup undid a date that had been sent again](old_backup_undoes_date_that_was_sent_again.md)
- [A successor beside an earlier hub answered loads with 404](successor_beside_an_earlier_hub_answers_loads_with_404.md)
- [An unreadable date of birth dropped a stay's age in silence](unreadable_date_of_birth_drops_the_age_in_silence.md)
- [A refused load makes its hospital a holder](refused_load_makes_hospital_a_holder.md)
- [The simulator took a returned request for a step back](simulator_takes_a_returned_request_for_a_step_back.md)
- [A cancelled draft deleted the standby](cancelled_draft_deletes_the_standby.md)
- [A frame that was sorted by its label was loaded in part](frame_sorted_by_label_is_loaded_in_part.md)
- [A restored standby outlived its patient's erasure](restored_standby_outlives_its_patients_erasure.md)
- [A slow candidate was never ready under steady erasures](slow_candidate_is_never_ready_under_steady_erasures.md)
- [A standby misses its patient under another hospital's numbering](standby_misses_its_patient_under_local_ids.md)
- [An export with `_until` hid a missing increment](export_with_until_hides_a_missing_increment.md)
- [A copy of a PhysioNet file with a Japanese name outlived its patient's erasure](psv_copy_with_a_japanese_name_outlives_erasure.md)
- [A withdrawn batch was called cancelled](withdrawn_batch_is_called_cancelled.md)
- [A restart undid a write-off](write_off_is_undone_by_a_restart.md)
- [Look-ups in parallel passed an auditor's allowance](parallel_look_ups_pass_the_audit_tokens_allowance.md)
- [A search for a case that was sent many times killed a site](search_for_a_repeated_case_kills_site.md)
- [A newcomer said `records_missing` after a recovery, though it lacked nothing](newcomer_says_records_missing_after_a_recovery.md)
- [An identifier lagged behind the lost completion of its own request](regained_identifier_lags_behind_its_completion.md)
- [An absent hospital halted all the others on its return](absent_hospital_halts_all_on_return.md)
- [An old machine's witness hid lost records](old_machines_witness_hides_lost_records.md)
- [A request that the trail remembered was dropped](request_that_the_trail_remembers_is_dropped.md)
- [An hour that is left out can prolong the alarm (open)](left_out_hour_prolongs_the_alarm.md)
- [The rest of an interrupted list needed no second person](interrupted_registry_list_needs_no_second_person.md)
- [An interrupted list was said to have erased nobody](interrupted_registry_send_says_it_erased_nobody.md)
- [Cancelling one of two drafts dropped an erased patient from a registry](cancelled_older_draft_drops_erased_patient_from_registry.md)
- [The console saved a gateway's page as the certificate](console_saves_a_gateways_page_as_the_certificate.md)
- [Signing out left the list in another tab for the next person](signing_out_leaves_the_list_in_another_tab_for_the_next_person.md)
- [The console said that nothing was late while a draft was overdue](console_says_nothing_is_late_while_a_requests_draft_is_overdue.md)
- [A long list's reference kept an id, and the list was erased in part](long_lists_reference_keeps_an_id_and_the_list_is_erased_in_part.md)
- [The Python client stored a period as an hour](python_client_stores_a_period_as_an_hour.md)
- [Two of the Python client's refusals could not be unpickled](python_refusals_cannot_be_unpickled.md)
- [The console dropped a stay's second case](console_drops_second_case_of_a_stay.md)
- [A preview called a lost stay erased](preview_says_all_stays_are_erased_while_one_is_missing.md)
- [Sorted ids in two groups were refused, even from Python](sorted_ids_in_two_groups_are_refused.md)
- [Further headers and trailers counted as patients](further_headers_and_trailers_count_as_patients.md)
- [The last batch of old stays needed no second person](last_batch_of_old_stays_needs_no_second_person.md)
- [Look-ups at a site with a mirror stopped its requests](look_ups_at_a_mirrored_site_stop_its_requests.md)
- [A repeated request confirmed a draft that was then lost](repeated_request_confirms_a_draft_that_is_then_lost.md)
- [A restart before a recovery hid the loss of a limit on age](restart_before_recovery_hides_a_lost_limit_on_age.md)
- [An emptied keeper let a resumed hub serve a fenced patient](emptied_keeper_lets_a_resumed_hub_serve_a_fenced_patient.md)
- [Each welcome listed every stay that was ever erased](welcome_lists_every_erased_stay.md)
- [A site that got no lease for want of keepers did not say so](restored_site_and_a_dead_one_stop_all_predictions.md)
- [A restored erasure dropped the records of a number's true owner](restored_erasure_drops_records_of_numbers_true_owner.md)
- [A withdrawal that the trail remembered was dropped](withdrawal_that_the_trail_remembers_is_dropped.md)
- [`--as-of` dated no chart unless the Patients came last](as_of_dates_no_chart_unless_patients_come_last.md)
- [Taking a label back with `--as-of` restores an undone merge](label_taken_back_with_as_of_restores_an_undone_merge.md)
- [An undated version of a stranger's chart joined an earlier merge](undated_version_of_a_dated_stranger_joins_an_earlier_merge.md)
- [A merge that was made anew took a later stranger](merge_that_is_made_anew_takes_a_later_stranger.md)
- [A later stranger who is listed before a merge with an assumed time is erased](later_stranger_listed_before_a_merge_with_an_assumed_time_is_erased.md) (open)
- [A later chart with one merged number leaves the duplicate of another in a draft](later_chart_with_one_merged_number_leaves_the_duplicate_of_another_in_a_draft.md) (open)
- [A linked folder hides its manifest from a replacement](linked_folder_hides_its_manifest_from_a_replacement.md) (open)
- [A series is refused if its log spells the request another way](series_is_refused_if_its_log_spells_the_request_another_way.md) (open)
- [A blood pressure was dropped if its panel named the CVP, and it was not called arterial](blood_pressure_is_dropped_if_its_panel_names_cvp_and_it_is_not_called_arterial.md)
- [An old job with fresh Patients removed a newer onset](old_job_with_fresh_patients_removes_a_newer_onset.md)
- [A stay outlives its erasure at a predecessor that has other capitals](stay_outlives_its_erasure_at_a_predecessor_that_has_other_capitals.md) (open)
- [An earlier duplicate of a merge with an assumed time is doubted once it changes](earlier_duplicate_of_a_merge_with_an_assumed_time_is_doubted_once_it_changes.md) (open)
- [An unrelated later chart left a true duplicate in a draft](unrelated_later_chart_leaves_a_true_duplicate_in_a_draft.md)
- [An older export revives a stay that its parent folder cancelled](older_export_revives_a_stay_that_its_parent_folder_cancelled.md) (open)
- [A short timeout for workers kept a busy site off Ray](short_worker_timeout_keeps_a_busy_site_off_ray.md)
- [An erased patient is served while a restored trail cannot be compared](erased_patient_is_served_while_a_restored_trail_cannot_be_compared.md) (open)
- [A removed holder keeps an erased patient after a restore of every node](removed_holder_keeps_an_erased_patient_after_a_restore_of_every_node.md) (open)
- [A restart during the comparison ends a restored site's wait](restart_during_the_comparison_ends_a_restored_sites_wait.md) (open)
- [A restored erasure let its member serve again while retraining](restored_erasure_lets_its_member_serve_again_while_retraining.md)
- [A recovery took the asker from a retried request at a fast clock](recovery_takes_the_asker_from_a_retried_request_at_a_fast_clock.md)
- [A new onset is refused when the start moves a second time](new_onset_is_refused_when_the_start_moves_a_second_time.md) (open)
- [A folder's later part let an old part undo a retraction](later_part_of_a_folder_lets_an_old_part_undo_a_retraction.md)
- [A folder of two requests could not replace what it had loaded](folder_of_two_requests_cannot_replace_what_it_loaded.md)
- [Linked files hid their manifest from a replacement](linked_files_hide_their_manifest_from_a_replacement.md)
- [Fresh Patients let an old job's labels replace newer ones](fresh_patients_let_an_old_jobs_labels_replace_newer_ones.md)
- [An arterial pressure was dropped if its panel also named the CVP](arterial_pressure_is_dropped_if_its_panel_also_names_cvp.md)
- [One Group's empty increment was lost in another's export](empty_increment_of_one_group_is_lost_in_anothers_export.md)
- [A log without its files passed with another Group's export](log_without_its_files_passes_with_another_groups_export.md)
- [The test of upgrades failed on another kind of processor](upgrade_test_fails_on_another_kind_of_processor.md)
- [A nightly list made every start slow](nightly_list_makes_every_start_slow.md)
- [The audit of a changed learner said to try again for ever](audit_of_a_changed_learner_says_to_try_again_for_ever.md)
- [A later stranger in the same request joined a merge with an assumed time](later_stranger_in_the_same_request_joins_a_merge_with_an_assumed_time.md)
- [A stranger whose chart was completed after a merge was erased](stranger_whose_chart_is_completed_after_a_merge_is_erased.md)
- [An old export under `--as-of` made an undone merge, and a stranger was erased](old_export_under_as_of_makes_an_undone_merge_and_erases_a_stranger.md)
- [An audit whose worker was killed exited as if the site had failed](audit_whose_worker_is_killed_exits_as_if_the_site_had_failed.md)
- [The audit of a copy signed a failure after a later load](audit_of_a_copy_signs_a_failure_after_a_later_load.md)
- [A true duplicate is doubted once its chart is completed](true_duplicate_is_doubted_once_its_chart_is_completed.md) (open)
- [An old export under `--as-of` dropped a date of birth, and a stranger was erased](old_export_under_as_of_drops_a_date_of_birth_and_erases_a_stranger.md)
- [A lost cancellation of a list of three joined two strangers](lost_cancellation_of_a_list_of_three_joins_two_strangers.md)
- [A first merge under `--as-of` is never followed if the chart had that number](first_merge_under_as_of_is_never_followed_if_the_chart_had_that_number.md) (open)
- [A restore brings back a merge that became a plain number](restore_brings_back_a_merge_that_became_a_plain_number.md) (open)
- [A lost cancellation bars a true link of another list](lost_cancellation_bars_a_true_link_of_another_list.md) (open)
- [The assumed time of a merge made a later stranger its duplicate](assumed_time_of_a_merge_makes_a_later_stranger_its_duplicate.md)
- [An assumed time counted towards a request's 50,000 ids](assumed_time_counts_towards_a_requests_50000_ids.md)
- [The restored erasure of one who left a registry gets a new deadline](restored_erasure_of_one_who_left_a_registry_gets_a_new_deadline.md)
- [A chart that had lost its only merge regained it under `--as-of`](chart_that_lost_its_only_merge_regains_it_under_as_of.md)
- [An export that undid a merge erased the stranger](export_that_undoes_a_merge_erases_the_stranger_under_as_of.md)
- [A lost cancellation of one draft dropped another](lost_cancellation_of_one_draft_drops_the_true_charts_draft.md)
- [A resent restoration erased a stranger whose link was withdrawn again](resent_restoration_erases_a_stranger_whose_link_was_withdrawn_again.md)
- [A feed's long request that repeated a pair stopped all predictions](feeds_long_request_that_repeats_a_pair_stops_all_predictions.md)
- [The wait for one trail stopped all erasures at another site](wait_for_one_trail_stops_all_erasures_at_another_site.md)
- [A second withdrawal was not named, and a resend erased a stranger](second_withdrawal_is_not_named_and_the_resend_erases_a_stranger.md)
- [A draft of a rewritten number gained the real patient](draft_of_a_rewritten_number_gains_the_real_patient.md)
- [A renamed draft got a new deadline](renamed_draft_gets_a_new_deadline.md)
- [A lost request stayed a trouble after its erasure was back](lost_request_stays_a_trouble_after_its_erasure_is_back.md)
- [A restored erasure lost its hospital and its time](restored_erasure_loses_its_hospital_and_time.md)
- [A reused id erased its new patient although her chart was sent](reused_id_with_a_chart_still_erases_its_new_patient.md)
- [A restored site without keepers acted on no request](restored_site_without_keepers_acts_on_no_request.md)
- [A restore after a late merge dropped the trail's calls](restore_after_a_late_merge_drops_the_trails_calls.md)
- [A feed's withdrawal hid an officer's lost link](feeds_withdrawal_hides_an_officers_lost_link.md)
- [A refused restoration hid a lost withdrawal](refused_restoration_hides_a_lost_withdrawal.md)
- [A lost withdrawal was not named, and a stranger was erased](lost_withdrawal_is_not_named_and_a_stranger_is_erased.md)
- [A chart's lost correction was not named](lost_correction_of_a_chart_is_not_named.md)
- [A recovery named withdrawals that were never lost](recovery_names_withdrawals_that_were_never_lost.md)
- [A site that lost its disk put a sound link in doubt](restored_site_undoes_a_restored_link_on_a_sound_ledger.md)
- [A trail from the mirror or a backup cast doubt on a whole ledger](trail_from_the_mirror_casts_doubt_on_a_whole_ledger.md)
- [A restart before the comparison dropped what a trail remembered](restart_before_the_trail_is_compared_drops_what_it_remembers.md)
- [A chart with a repeated number stopped a restored site](chart_with_a_repeated_number_stops_a_restored_site.md)
- [An old chart that was sent again hid a lost correction](old_chart_sent_again_hides_a_lost_correction.md)
- [A cancellation that the trail remembered was dropped](cancellation_that_the_trail_remembers_is_dropped.md)
- [A lost restoration of a link was dropped in silence](lost_restoration_is_neither_named_nor_a_draft.md)
- [An erasure elsewhere overtook a trail's withdrawal](erasure_elsewhere_overtakes_a_trails_withdrawal.md)
- [A restored erasure of a linked id made the resend of lost records fail](restored_erasure_of_a_linked_id_refuses_the_resend.md)
- [A restored erasure completed without its linked holder](restored_erasure_completes_without_its_linked_holder.md)
- [Write-offs elsewhere made the hubs ignore a trail](write_offs_elsewhere_make_the_hubs_ignore_a_trail.md)
- [Sending lost charts again erased a stranger](replaying_lost_charts_after_a_restore_erases_a_stranger.md)
- [A restored site replayed every link before it took a request](restored_site_replays_every_link_call_before_it_erases.md)
- [An earlier release's lost withdrawal was not even named](earlier_releases_lost_withdrawal_is_not_even_named.md)
- [A trail that a second restore merged dropped an erasure](trail_merged_by_a_second_restore_drops_an_erasure.md)
- [The trail's requests were still dropped after a snapshot or a late merge](trails_requests_are_still_dropped_after_a_snapshot_or_late_merge.md)
- [A start under the earlier release became a false loss](earlier_sites_start_becomes_a_false_loss.md)
- [A site of the earlier release refused the new `tamsin load`](new_load_command_is_refused_by_earlier_site.md)
- [After a lost ledger, a stopped removed hospital kept every erasure open](stopped_removed_hospital_keeps_every_erasure_open.md)
- [A refused load spoiled the keepers' copy of a removed hospital's roster](refused_load_spoils_the_keepers_copy_of_a_removed_roster.md)
- [An emptied removed hospital was unsure although its roster had returned](emptied_removed_hospital_is_unsure_despite_its_returned_roster.md)
- [A restored removed hospital reported a recovered loss again](restored_removed_hospital_reports_a_recovered_loss_again.md)
- [A recovery gave a complete erasure a false addendum](recovery_gives_a_complete_erasure_a_false_addendum.md)
- [A halt ended without an operator if every site had gone back](halt_ends_without_an_operator_if_every_site_went_back.md)
- [A removed hospital with an old disk hid its patients](removed_hospital_with_an_old_disk_hides_its_patients.md)
- [A returning roster stopped the leader while a hub was down](returning_roster_stops_the_leader_while_a_hub_is_down.md)
- [A restore of every node undoes a removal (open)](restore_of_every_node_undoes_a_removal.md)
- [A kept removal lost the removed hospital's erasures](kept_removal_silences_the_removed_hospitals_trail.md)
- [An older backup of a trail overwrote later decisions](older_trail_backup_overwrites_the_later_decisions.md)
- [The trail in the mirror did not keep a removal](trail_in_the_mirror_does_not_keep_a_removal.md)
- [A removed hospital could not write off, and stayed unsure for good](removed_hospital_cannot_write_off_and_stays_unsure_for_good.md)
- [The restored erasure of a later patient said `not_found`](restored_erasure_of_a_later_patient_says_not_found.md)
- [A holder's trail lost an erasure that a recovered ledger could not repeat](holders_trail_loses_an_erasure_that_a_recovered_ledger_cannot_repeat.md)
- [A kept removal dropped a withdrawal, and a stranger was erased](kept_removal_drops_a_withdrawal_and_erases_a_stranger.md)
- [An earlier write-off ended a later loss](earlier_write_off_ends_a_later_loss_without_an_admin.md)
- [An audit failed an honest site after a damaged trail was restored](audit_fails_an_honest_site_after_a_damaged_trail_backup.md)
- [A site of d5d8d780 took `--nothing-restored` for consent](nothing_restored_at_an_earlier_site_consents_to_a_recovery.md)
- [A hung etcd member passed for one that was catching up](hung_member_passes_for_receiving.md)
- [A series with logs refused a corrected label after the upgrade](series_with_logs_refuses_a_corrected_label_after_the_upgrade.md)
- [The status said to start a site that was running](status_says_to_start_a_running_site.md)
- [Members of two etcd clusters waited for ever](members_of_two_etcd_clusters_wait_for_ever.md)
- [One hub's old snapshot made a sound hub give its member up](old_snapshot_of_one_hub_makes_a_sound_hub_give_up.md)
- [A restored hub undid a write-off of all](write_off_of_all_is_undone_by_a_restored_hub.md)
- [The runbook for closed hospitals ended all completions for good](runbook_for_closed_hospitals_ends_all_completions_for_good.md)
- [A new leader without keepers withheld old certificates](new_leader_without_keepers_withholds_old_certificates.md)
- [A resumed site does not miss its records](resumed_site_does_not_miss_its_records.md)
- [Times that nobody was told can replace reported ones](unreported_times_replace_reported_ones.md)
- [A hub without a quorum took over three seconds to stop](hub_without_a_quorum_takes_over_three_seconds_to_stop.md)
- [A starting hub could answer from an unchecked file](starting_hub_answers_from_an_unchecked_file.md)
- [A dead site counted as heard after a hub's pause](dead_site_counts_as_heard_after_a_pause.md)
- [A newcomer's first load preceded its copies](newcomers_first_load_precedes_its_copies.md)
- [The judge of promise 130 crashed, and missed the refusal](judge_of_130_crashes_and_misses_the_refusal.md)
- [A new leader counted complete erasures as open](new_leader_counts_complete_erasures_as_open.md)
- [An unsaved erasure cleared an old certificate](unsaved_erasure_clears_an_old_certificate.md)
- [A number's erasure completed while its owner's chart waited](number_completes_beside_its_owners_draft.md)
- [A patient whom no review listed was left out of the model](patient_behind_a_feeds_link_is_set_aside.md)
- [After an upgrade or a recovery, a chart behind a feed's link stayed out of the model](older_folder_keeps_a_shielded_chart_set_aside.md)
- [A date of birth in another form passed for a stranger's](date_in_another_form_passes_for_a_strangers.md)
- [Corrected erased chart still erases a late stranger](corrected_erased_chart_still_erases_a_late_stranger.md)
- [A dated chart let the records under a mistyped number be dropped](dated_chart_lets_an_unclaimed_number_drop_records.md)
- [Dates of birth in other digits stated nothing, and a stranger was erased](dates_in_other_digits_state_nothing_and_erase_a_stranger.md)
- [Erasing a drafts chart by name completes early](erasing_a_drafts_chart_by_name_completes_early.md)
- [An erasure completed early when a chart that feeds had linked was erased by name](erasing_a_feeds_match_by_name_completes_early.md)
- [A number ended as `not_found` although its charts were erased by name](number_whose_charts_are_erased_by_name_is_not_found.md)
- [After a recovery, a chart waited under another draft's id](chart_waits_under_another_drafts_id_after_a_recovery.md)
- [An erasure that waited for its match named no hospital](erasure_that_waits_for_its_match_names_no_hospital.md)
- [A date of birth that had been corrected still ruled out a match](corrected_date_of_birth_still_rules_out_a_match.md)
- [A number that was mistyped after the erasure had its owner erased](number_mistyped_after_the_erasure_erases_its_owner.md)
- [A mistyped number with any link counted as the erased patient's](mistyped_number_with_any_link_counts_as_claimed.md)
- [A chart that came after its erasure was never contradicted](chart_that_follows_its_erasure_is_never_contradicted.md)
- [An erased chart that nothing could contradict erased a stranger](erased_charts_first_version_erases_stranger.md)
- [A link or a merge of a reused id erased its new patient](erased_id_is_given_to_a_stranger.md)
- [An erasure stayed open if a learner's `restore` raised](erasure_stays_open_when_restore_or_the_control_raises.md)
- [An audit failed an honest site that trained the fallback layout](audit_fails_an_honest_site_that_trains_the_fallback_layout.md)
- [The audit of a copy waited ten minutes and blamed the ledger](audit_of_a_copy_waits_ten_minutes_and_blames_the_ledger.md)
- [A shared candidate dropped the base without any member](shared_candidate_drops_the_base_without_any_member.md)
- [A passing import error in a search was blamed on the records](passing_import_error_in_a_search_is_blamed_on_the_records.md)
- [A passing shortage in `restore` was blamed on the records](passing_shortage_in_restore_is_blamed_on_the_records.md)
- [The fallback layout kept the mark of an erased patient](fallback_layout_keeps_the_mark_of_an_erased_patient.md)
- [A candidate with a lower budget was ready although no member fitted](candidate_with_a_lower_budget_is_ready_though_no_member_fits.md)
- [The first calls for single certificates killed a site](first_calls_for_single_certificates_kill_the_site.md)
- [A wrapped import inside a search kept erasures open](wrapped_import_inside_a_search_keeps_erasures_open.md)
- [A handled import inside a search kept erasures open](handled_import_inside_a_search_keeps_erasures_open.md)
- [A passing `ImportError` was blamed on the records](passing_import_error_is_blamed_on_the_records.md)
- [A dated chart with every trait aborted its site](dated_chart_of_an_erased_patient_aborts_the_site.md)
- [An older export of Patients brought back an undone merge](older_export_of_patients_restores_undone_merge.md)
- [An export of results made an old merge the newest](export_of_results_makes_an_old_merge_the_newest.md)
- [`--as-of` did not date an export's charts](as_of_does_not_date_an_exports_charts.md)
- [A record number that was mistyped after the erasure had its owner erased](local_number_mistyped_after_the_erasure_erases_its_owner.md)
- [A match that was erased by name hid the chart beyond it](match_erased_by_name_hides_the_chart_beyond_it.md)
- [The simulator's oracle did not follow a chain of drafts](oracle_misses_a_chain_of_drafts.md)
- [A late approval cancelled another draft](late_approval_cancels_another_draft.md)
- [An erased chart kept a date of birth that was taken back](erased_chart_keeps_a_date_that_was_taken_back.md)
- [A feed's link beyond a crossed number still set a stranger aside](feeds_link_beyond_a_number_still_sets_a_stranger_aside.md)
- [Erasure after its numbers completes beside a draft](erasure_after_its_numbers_completes_beside_a_draft.md)
- [An old backup with a mistyped date still undid the right one](old_backup_with_a_mistyped_date_still_undoes_the_right_one.md)
- [Records under an untried spelling outlive erasure](records_under_an_untried_spelling_outlive_erasure.md)
- [A removed hospital that held nothing was unsure for good](removed_hospital_that_holds_nothing_is_unsure_for_good.md)
- [A request from before the upgrade misses a number and is sure](list_from_before_the_upgrade_misses_a_number_and_is_sure.md)
- [A link or request at an old site misses a number and is sure](link_or_request_at_an_old_site_misses_a_number_and_is_sure.md)
- [Ordinary load stops predictions while members travel](ordinary_load_stops_predictions_while_members_travel.md)
- [An outdated version of an erased chart approved a draft](outdated_version_of_erased_chart_approves_a_draft.md)
- [Owners chart under an unclaimed number erases him](owners_chart_under_an_unclaimed_number_erases_him.md)
- [Placeholders without hyphens agreed, and a stranger was erased](placeholder_dates_without_hyphens_erase_a_stranger.md)
- [A chart that was sent again kept its placeholder, and a stranger was erased](resent_chart_keeps_its_placeholder_and_erases_stranger.md)
- [Switch to members is refused while they travel](switch_to_members_is_refused_while_they_travel.md)
- [Two approvals at once switch to a model that is not ready](two_approvals_at_once_switch_to_a_model_that_is_not_ready.md)
- [Unsure hospital ends the wait for a draft](unsure_hospital_ends_the_wait_for_a_draft.md)
- [Updating the survivors chart joins stranger to its merge](updating_the_survivors_chart_joins_stranger_to_its_merge.md)
