# A second attack on the fixes for ids, FHIR and workers

A reader who had not written them tried the fixes for [a vendor's URI](../bugs/fhir_vendors_uri_joins_hospitals.md), [old FHIR links](../bugs/fhir_local_system_name_joins_hospitals.md),
[ids with spaces](../bugs/trimmed_id_misses_padded_records.md), [a model without sepsis](../bugs/model_without_sepsis_is_served.md) and [workers on other machines](../bugs/frozen_ray_node_keeps_erased.md),
with real processes, and with folders that 9c4fe45 and 583ee7f had written.

## What broke, and is fixed

| how it showed | cause and fix | test |
|---|---|---|
| An erasure was complete while a worker was away, after the site had lost `workers.toml` with its disk. | Only a site with a Python learner read the ledger's list of runs. Every site now does, which costs one question at each start. | `test_a_site_that_loses_its_only_disk_still_knows_of_a_machine_that_is_away` |
| After the old links were withdrawn, one erasure still took two strangers at the other hospital. | A Patient had two numbers, and the old link between those two stood. All of a Patient's misread numbers are now parted from each other too. | `fhir::withdrawing_them_also_parts_the_two_strangers_whose_numbers_one_patient_had` |
| A stranger was erased after an import that should have found the old link. | It looked only at the newest version's `identifier`. It now also looks at earlier versions, and at the number by which a merge names a chart. | `fhir::so_it_does_for_a_number_that_only_a_merge_or_an_earlier_version_has` |
| In a new federation, the second load of an export was refused. The advised `withdraw` then cut a right link, and a duplicate chart outlived its patient's erasure. | Any link to a full address counted as misread, even a `seealso`. Now only merges count, and no id that the export itself joins to the Patient. | `fhir::a_right_link_is_not_taken_for_an_earlier_releases_mistake` |

Each test was seen to fail without its fix. No format or message changes.

## What the pages did not say

- An erasure from before the upgrade still misses the records with spaces, until it is asked for again. Only its hash was kept, so [that has no fix](limits-without-a-fix.md#an-id-was-stored-with-padding-that-nobody-tries). The upgrade's steps now say to send it again.
- A request for a patient who is stored with spaces needs a link, and was refused whenever that link was. It got 503 while every other hospital is down, and 422 for a person with 64 identifiers. [That is fixed](../bugs/padded_spelling_holds_up_an_erasure.md).
- A preview of an id that is mistyped with a space found the patient, and left that spelling linked to them. It now finds nobody and links nothing, just as an erasure refuses that id. `identifiers::a_preview_links_no_mistyped_id` shows it.

## What held

An id without its spaces reached what 9c4fe45 had stored, also when it had been erased before, and a patient who was erased with spaces was not loaded without. The command erased a list of 100,000 ids in an upgraded
federation in 52 s. Federations of 583ee7f with `mlp` and with a Python learner gave the same risk after the upgrade, and erased a patient.
A Python learner, with a base and without, warned exactly when its last septic patient was erased. That is now a test. The guides that run as tests passed.

## The tests that the fixes changed

| test | verdict |
|---|---|
| Two FHIR tests that pass `--system NATIONAL=NATIONAL` | As strict. Their assertions are unchanged, and another test demands the refusal without the flag. |
| The JSON of `systems list` | As strict. It is still compared whole, with one more field. |
| The golden digest of `mlp` | As strict. The checkpoint has a new tag and one more byte, and the digest of the risks is unchanged. |
| The former expected failures for a vendor's URI, ids with spaces and a model without sepsis | Stricter. Each keeps its old assertion, and adds cases that must stay untouched. |
| The former expected failure for a lost disk | Stricter. It now waits for the machine to be named, since that takes the ledger, but also demands that the erasure waits and then completes. |

With the fixes switched off, each of those former expected failures failed, and so did the new tests of old links, of links to ids with spaces, and of wrappers.
