# What became of each known bug and lead about drafts?

All 44 reproductions of drafts, persons and identifiers passed after the fixes below. Three small changes came later: to merges by a copied number, to waiting lookups, and to the row of a refusal.

## Known bugs

| the bug | verdict |
|---|---|
| An erasure is complete while a true match waits in a draft. | [Fixed](../bugs/erasure_completes_while_a_match_waits.md). |
| An erasure ends as `not_found` while a hospital is unsure. | [Fixed](../bugs/not_found_while_a_hospital_is_unsure.md). One that has found the patient elsewhere still completes, and names that hospital. |
| A refused load makes its hospital a holder. | [Fixed](../bugs/refused_load_makes_hospital_a_holder.md), unless the erasure overtakes the load. |
| Carriers of a number beyond the 65th of a hospital are in no draft. | Fixed earlier. Its reproduction passes. |
| After a restore, a list of which only some patients are erased can be cancelled. | A limit, by reading alone. A confirmed approval leaves none of the list unerased, so in that case no approval has succeeded. [Other requests may have erased those](../bugs/executed_list_can_be_cancelled.md). |
| Keyed hashes of sex and date of birth outlive the erasure. | Open, with [a script and a page](../bugs/erased_patients_date_of_birth_can_be_guessed.md). They are what keeps a late stranger's chart from being erased, and the ledger cannot drop an entry. [The security page](../../docs/security.md) states it. |
| Any one hospital or `erase` token can erase anybody, and the second person is off by default. | A limit of the design, which the security page states. An erasure must not need another hospital's consent. Nothing was run. |
| A `load` token can keep a shared number's charts out of the model, and can learn something from replies and versions. | Open, with a script. [No fix keeps promise 66](../decisions/a-feed-knows-only-its-charts.md#what-no-design-can-tell). Such a token can also keep that patient's erasure open, until an officer cancels its draft. |
| A restoration that an earlier release wrote can be undone by a withdrawal that returns under a fast clock. | Open for 9c4fe45, with [a script and a page](../bugs/earlier_releases_restoration_falls_to_a_fast_clock.md). |
| The simulator excuses a restoration that overrules a later withdrawal if both the epoch and the clock go back. | A limit, since only a clock could order the two once the hubs have restarted. On real processes the link came back as a draft, its repeat was skipped as withdrawn, and nobody was erased across it (`tests/test_links_under_fast_clocks.py`). |
| Seeds 70011 and 70012 of the check of promises were not repeated after carriers of a contested number got drafts. | They were still not repeated. Two short runs of that check with seed 63001 kept promise 67, and the simulator checks every carrier. |
| A chart that states nothing is erased with a stranger who has its number. | [Fixed earlier](../bugs/chart_without_traits_is_erased_with_stranger.md), and its reproduction passes. A twin of one sex at another hospital still cannot be told apart, which the README says. |
| Wrong links of an earlier release erase strangers. | [Fixed](../bugs/old_link_erases_stranger.md). We also tried it once each on folders of 6881317d that were upgraded directly, through d5d8d780, and with the ledger lost afterwards. |
| Records under a mistyped number are suppressed. | [Fixed](../bugs/true_owner_of_mistyped_number_is_suppressed.md) by refusing them. The number itself stays erased. |
| A `load` token's link to a stranger's number has both erased. | Fixed earlier, and its reproduction passes. The token can still take the stranger out of the model, as above. |
| After a lost ledger, a link that was confirmed before the request can become a draft. | A limit, since only a clock could tell the order. The erasure now stays open while that draft waits, unless it was complete before the loss. |

## Leads

| the lead | verdict |
|---|---|
| An approval and a cancellation at two sites both succeeded within 10 ms. | Its reproduction passes, and so does the federation test that races the two 20 times. We did not repeat that seed. |
| A site sends a withdrawal or a restoration again after a broken connection, which may overrule the opposite change. | The code does so. The call is still unanswered then, so the result is one that its first arrival could have had, and a client's own retry does the same. We count it as a limit, and ran nothing. |
| Approving late links acts on a list of drafts that is cut at 50,000. | Fixed earlier, by reading: the site now fetches every page. A hub of the previous release still gives only the first. |
| A ledger of d5d8d780 that merged charts have hung must open again in good time. | It does. We hung a hub of that release with 12 groups of 63 merged charts. A development build then accepted an erasure 6 s after its start, and completed it 5 s later. That was one run with one hub. |
| An approval can erase less than its review showed. | The test that saw it blamed the [preview's fault](../bugs/erasure_takes_a_chart_that_its_preview_did_not_show.md), which is fixed. We did not repeat its seeds. |
| Records that no review lists can be set aside behind a feed's link. | [Fixed](../bugs/patient_behind_a_feeds_link_is_set_aside.md), but for a single draft that is too large to judge. |
| An erased chart that nothing can contradict erases a stranger. | [Fixed](../bugs/erased_charts_first_version_erases_stranger.md) for its numbers, and [for merges and links](../bugs/erased_id_is_given_to_a_stranger.md). A link is still followed if no chart puts it in doubt. |
| A number whose charts are erased by name ends as `not_found`. | [Fixed](../bugs/number_whose_charts_are_erased_by_name_is_not_found.md). |
| After a recovery, a chart waits under another draft's id. | [Fixed](../bugs/chart_waits_under_another_drafts_id_after_a_recovery.md), unless all trace of the other draft is lost too. |
| Simulator seed 200004433, which the tests do not run, fails with `LeftBehind`. | The oracle was wrong. The chart that was asked for states only a year, and matches two charts with full dates by different numbers, one through its mistyped merge. Those two might differ, so both are drafts. The oracle now allows just that case. |
| Simulator seeds 200003034, 200003534 and 200003865, which they do not run either, fail with `NoDraft`. | The oracle was wrong. A recovery brought back only a draft's cancellation, and it forgot that the chart had had a draft. We traced the second seed; the other two had come to take other paths. |
| Of the 8,000 seeds from 200001000 on, one more failed, with `ReusedDraftId`. | It was [a bug](../bugs/late_approval_cancels_another_draft.md), and is fixed. |
| Approving one draft can erase a chart whose own draft was cancelled. | A limit, and we ran nothing. The review shows that chart, and an approval is of what was shown. |
| A draft that would erase no records can keep an erasure open. | It does, and that is right. We showed it with a feed's link from the draft's id to another hospital's patient. Approving the draft left a second one with those records, so completing earlier would have skipped that decision. If the feed's link came before the request, the erasure completes, and names the draft. |
| A draft that an upgrade or a recovery renames gets a new `created_at`. | [Fixed](../bugs/renamed_draft_gets_a_new_deadline.md). |
| An approved draft's restored erasure is reported as `requests_lost`, and that trouble stays after another site has erased the patient. | [Fixed](../bugs/lost_request_stays_a_trouble_after_its_erasure_is_back.md). |
| An upgrade from 6881317d names a refused request as `requests_lost`. | It does, for one that got 503 within ten seconds of the trail's last event. That is a limit. That release noted neither refusals nor whether a folder is current, so a restore that lost a confirmed request leaves the same files. The trouble is true, since the ledger lacks that erasure, and ends once the request is sent again. |
| A draft that names only `412345.0` gains the real patient. | [Fixed](../bugs/draft_of_a_rewritten_number_gains_the_real_patient.md). |
| Taking a label back with `--as-of` restores an undone merge. | [Fixed](../bugs/label_taken_back_with_as_of_restores_an_undone_merge.md). |
| An undated version of a stranger's chart joined an earlier merge. | [Fixed](../bugs/undated_version_of_a_dated_stranger_joins_an_earlier_merge.md), also for [a merge that is made anew](../bugs/merge_that_is_made_anew_takes_a_later_stranger.md). |
| The restored erasure of one who left a registry gets a new deadline. | [Fixed](../bugs/restored_erasure_of_one_who_left_a_registry_gets_a_new_deadline.md). |
| A chart that had lost its only merge regained it under `--as-of`. | [Fixed](../bugs/chart_that_lost_its_only_merge_regains_it_under_as_of.md). |
| An export that undid a merge erased the stranger. | [Fixed](../bugs/export_that_undoes_a_merge_erases_the_stranger_under_as_of.md). |
| A lost cancellation of one draft dropped another. | [Fixed](../bugs/lost_cancellation_of_one_draft_drops_the_true_charts_draft.md). |
| A resent restoration erased a stranger whose link was withdrawn again. | [Fixed](../bugs/resent_restoration_erases_a_stranger_whose_link_was_withdrawn_again.md). |
| A feed's long request that repeated a pair stopped all predictions. | [Fixed](../bugs/feeds_long_request_that_repeats_a_pair_stops_all_predictions.md). |
| A true merge is doubted although its duplicate came first. | [Open](../bugs/true_merge_is_doubted_though_its_duplicate_came_first.md). |
| A long request whose last rows join its people stands in part. | [Open](../bugs/long_request_whose_last_rows_join_its_people_stands_in_part.md). |
| A restored linked id is a request in another hospital's name. | [Open](../bugs/restored_linked_id_is_a_request_in_another_hospitals_name.md). |

## Three scripts that no rule can pass

Each script makes exactly the calls that an innocent story makes too. A federation must treat the two alike, and a promise fixes what it does in the innocent one.

| the script | the innocent story | what must happen in it |
|---|---|---|
| `twin_at_another_hospital_is_erased` | The two charts are one woman's. They have one national number, one sex and one date of birth. | Both are erased with no officer, since that is the ordinary job. The script demands that the second stays. |
| `load_token_takes_a_stranger_out_of_the_model` | The number is Anna's, and so is the chart at the other hospital. | Promise 39 makes the link a draft, and promise 66 takes that chart out of the model. The script demands that it stays in. |
| `mistyped_number_shuts_out_its_owner` | The number is Anna's, and the other hospital loads her records under it. | Promise 9 forbids storing them. The script demands that they are stored. Only a new call, by which an officer takes the number's erasure back, could tell the stories apart. |

## What was not checked

- The new tests of the protocol failed in a build that had the fixes taken out, apart from those that guard against holding too much. The new tests with whole processes were not run that way.
- The simulator ran a few hundred seeds at a time. Its charts now have true and mistyped merges, and its officers send decisions twice.
- The check of promises ran only with two kinds of fault. The first run broke promises 1, 37 and 81 through two of these fixes, and the second, after both were mended, broke none.
