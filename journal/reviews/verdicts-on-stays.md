# What became of the admitted and suspected faults of stays and stored records?

A review of d5d8d780 listed these beside the bugs that had scripts. The 23 scripts on stays were run again, and all but that of the predecessor passed. That one has been fixed since.
The one on a vanished limit failed once, and passed after the fixes of the audit trail had been merged; we did not find out which of those it needed.

| fault | verdict |
|---|---|
| A successor without the old key stores erased stays. | [Fixed](../bugs/successor_stores_erased_stay.md), also [after a recovery](../bugs/recovery_lets_any_key_pass_for_a_former_secret.md). |
| An old table brings a mistyped date back, and the reply does not say that a date was passed over. | [Fixed](../bugs/old_table_has_a_recent_stay_erased_for_its_age.md), both. |
| An erased stay returns under a linked id. | [Fixed](../bugs/erased_stay_returns_after_a_merge.md) for new copies. One that is stored already remains on purpose, since it may be the right one. |
| A lost frame takes its times along, and an older table wins. | [Fixed](../bugs/restore_forgets_times_and_older_table_wins.md). |
| A full disk keeps an erased stay that a backup brought back. | [Fixed](../bugs/full_disk_keeps_erased_stay.md): the site serves nothing meanwhile. A first purge still waits for room. |
| The simulator excuses a disk that was ever full, and assumes eight patients. | Fixed: the excuse is gone, and the count is asserted. |
| The limit on age is lost with the trail. | [The status says so](../bugs/limit_on_age_vanishes_with_trail_and_ledger.md), also if the trail and the ledger both go back to before the limit. **Open** if every node does, and [no fix can work](limits-without-a-fix.md#every-copy-is-lost-at-once). |
| The alarm outlasts a resend if a stay was erased just before the loss. | [Fixed](../bugs/erased_stay_keeps_records_missing.md), except for a loss during the erasure itself, which the runbook lists. |
| Of two histories, the confirmed one keeps its date against a later correction. | [Fixed](../bugs/returning_mirror_loses_corrected_date.md). |
| An old value without a time replaces a newer one. | [Fixed](../bugs/undated_retry_undoes_dated_correction.md) where a dated load or a whole stay made the correction. Among tables that never state a time the last wins, which is a stated limit. |
| A table stores one stay under two patients. | [Fixed](../bugs/copy_of_stay_outlives_its_patients_erasure.md) where the site recognises the copy. **Open** where it does not, and [no fix can work](limits-without-a-fix.md#a-table-has-one-stay-under-two-patients). |
| Records under a rewritten number outlive an erasure. | [Fixed](../bugs/records_under_a_rewritten_number_outlive_erasure.md) where no digit was lost. |
| Records under an odd padding, or of an erasure from before the upgrade, outlive it. | [**Open**](../bugs/records_under_an_untried_spelling_outlive_erasure.md) until the hospital sends its ids. New certificates name it as unsure meanwhile. |
| A removed hospital that holds nothing is unsure for good. | [Fixed](../bugs/removed_hospital_that_holds_nothing_is_unsure_for_good.md). |
| An erasure misses a rewritten number and names nobody as unsure. | Fixed for [a request from before the upgrade](../bugs/list_from_before_the_upgrade_misses_a_number_and_is_sure.md), and for [a link or request at an old site](../bugs/link_or_request_at_an_old_site_misses_a_number_and_is_sure.md). |
| A whole stay that is sent again ends the alarm with a mistake. | [Fixed](../bugs/resent_whole_stay_ends_alarm_with_mistyped_value.md). |
| A removed stay's date keeps the alarm. | [Fixed](../bugs/removed_stays_date_keeps_the_alarm_after_a_full_resend.md). |
| A stay's erasure does not reach a predecessor. | [Fixed](../bugs/stay_outlives_its_erasure_at_the_predecessor.md), except where [no alias is known](../decisions/a-stays-aliases.md#what-is-left). |
| A stay's erasure names unrelated hospitals as unsure, or loses a shared alias in a recovery. | Fixed: [the first](../bugs/erasing_a_stay_names_unrelated_hospitals.md), [the second](../bugs/shared_alias_drops_out_after_a_recovery.md). |
| A dropped correction after a clock went back | [Fixed](../bugs/correction_is_dropped_after_a_clock_went_back.md). **Open** after a lost disk and a reboot. |
| Hours from before a write-off are trained on. | [Fixed](../bugs/copy_from_before_a_write_off_is_trained_on.md), also [at a second restore](../bugs/second_restore_trains_on_written_off_hours_in_silence.md). **Open** for an earlier release's write-off, which left no trace. |
| An unreadable block, and two false alarms | [**Open.**](../bugs/open-faults-of-stored-records.md) |
| A site may answer before a restored stay is off its disk. | Refuted by reading: `has_caught_up` is set only after the first batch is taken. `tests/test_stay_erasure.py` looks at the disk as soon as a restored site serves. |
| A stale file of losses and a damaged frame may give a false alarm. | True by reading, and [fixed](../bugs/upgrade_revives_a_loss_that_was_made_good.md) once no patient is missing any more. Not run. |

A later test found that [an hour which is left out can prolong the alarm](../bugs/left_out_hour_prolongs_the_alarm.md), which is open. A stay that d5d8d780 stored under two patients [now gets its draft](../bugs/earlier_copy_of_a_stay_gets_no_draft.md).

The promise check has a judge of the limit on age and of corrected dates. It was not run for these fixes.
