# What became of the admitted and suspected faults of files and calls?

A review of d5d8d780 listed these beside the bugs that had scripts. A verdict rests on reading the code, unless it names a test or a run.

| fault | verdict |
|---|---|
| An increment that is the first part of a stay is stored as the whole. | [Fixed](../bugs/fhir_increment_is_stored_as_whole_stay.md), where a manifest quotes its request. |
| The Python client loads the pieces before a refused one. | [Fixed](../bugs/python_load_with_bad_cell_is_applied_in_part.md). |
| A stay whose subjects name no Patient is stored under whomever the labels say. | Fixed: it needs `--fhir-partial`. So does [a stay that has no subject at all](../bugs/stay_without_a_subject_is_stored_under_a_stranger.md). |
| A FHIR deletion without its full export removes nothing. | **Open,** but no longer silent: the command exits with 4. [No site can know the right value.](../bugs/deleted_observation_stays_without_its_full_export.md) |
| An export with neither manifest nor log can lack a file unnoticed. | **Open.** [We built its refusal](../bugs/export_without_a_manifest_is_loaded_in_part.md), which stopped most jobs that follow the guide of d5d8d780. |
| An id in another case, or without its leading zeros, completes as `not_found`. | A stated limit. Ids are compared byte for byte, since such ids may be two people's. The outcome is true, the command warns of it, and a declared form refuses such ids. |
| A registry's list with wrong new ids erases them. | A stated limit. A wrong id and a new opt-out look alike. The limit for a second person is the guard. |
| A whole admission without locations counts ward days as intensive care. | A stated limit. It looks just like a unit's own Encounter, and the load counts such stays. |
| No clinician has checked the LOINC codes, and some venous values are read as the model's. | **Open.** It needs a clinician. A hospital can take codes out in `fhir.toml`. |
| A case reference can quote an id of up to four characters, or a name. | A stated limit. Nothing tells such an id from a case's number, and a site knows no names. |
| A misspelt `without` in a recovery's consent gets 202. | Fixed: unknown fields are refused. |
| The site may split charts before it has judged them all. | [Fixed](../bugs/refused_charts_are_kept_and_erase.md): they go in one call. |
| An unreadable `birthDate` or `gender` is not counted. | True, and [fixed](../bugs/unreadable_date_of_birth_drops_the_age_in_silence.md). |
| A dated reference is refused if a listed id is a part of it. | [Fixed](../bugs/dated_reference_is_taken_for_an_id.md). |

A later test noted two things. A list's reader misjudged some headers, trailers and last ids, which is [fixed](../bugs/further_headers_and_trailers_count_as_patients.md).

Seven further leads were tried, all but the one about `HDR1001` on real processes.

| lead | verdict |
|---|---|
| `HDR1001` and `TRL1002` pass as patients beside `MRN4821`. | [Fixed](../bugs/further_headers_and_trailers_count_as_patients.md). |
| Increments that are named by their parent folder are refused. | [Fixed](../bugs/series_in_one_folder_is_refused.md). |
| Named files with only a log, or with several manifests, lose their time. | [**Open**](../bugs/named_files_still_hide_their_manifest.md) again. |
| Unchanged labels are refused after a stay's start has moved back. | [Fixed](../bugs/unchanged_labels_are_refused_after_a_start_has_moved_back.md). |
| `tamsin erase` warns of an earlier try although the site was down. | [Fixed](../bugs/erase_warns_of_a_try_that_made_no_connection.md). |
| `--fhir-replace` refuses the newest of separate exports of results. | [**Open.**](../bugs/replacement_refuses_separate_exports_of_results.md) |
| An unrelated later Encounter without an end makes an open stay lose its later results that name no Encounter. | True, and kept as the guide states it. Those results may be the other Encounter's, and that may be an erased stay. The load counts them, and keeps those that name the stay. |

A test of those fixes found 19 more bugs, seven of them new with the fixes. We undid the fixes for [named files](../bugs/named_files_still_hide_their_manifest.md) and for [a later full export](../bugs/later_full_export_hides_a_missing_deletion.md). These are open too: [a Group's increment with one late result](../bugs/one_late_result_lets_a_groups_increment_pass_without_its_full_export.md), [an hour that was emptied before a fresh start](../bugs/hour_emptied_before_a_fresh_start_refuses_the_new_series.md), [old labels](../bugs/replaced_labels_return_with_a_moved_start.md) and [unchanged ones](../bugs/start_that_moves_back_by_minutes_refuses_unchanged_labels.md) after a start has moved,
and false alarms after [a removal with another date](../bugs/resent_removal_with_another_date_keeps_the_alarm_for_good.md) or [a retraction that came first](../bugs/retraction_that_came_first_keeps_the_alarm_after_its_series_is_sent_again.md).

## Files as people save them

We wrote one small sample for each of nine readers again in 11 to 53 ways, 356 in all: other separators, encodings, line ends, headings, dates and numbers, and titles and totals.
The readers were those of CSV and `.psv` records, predictions, lists as CSV and as text, lists of stays, patient indexes, FHIR labels and FHIR resources. Each ran against a real site.

None crashed. The one misreading without a stated cause was the date of birth above. Every other variant gave the same result, was refused with its cause, or had the value named as left out.
A column that Tamsin does not know is refused on purpose, and so is a measurement with a separator of thousands, which a prediction leaves out with a warning.
Our first run seemed to show more, because each load had changed what the next was compared with.

A later test tried 231 variants of settings and registries' lists, and 205 of Parquet files and frames. It found no misreading, apart from [a damaged page](../bugs/damaged_parquet_page_is_stored_despite_its_checksum.md).
