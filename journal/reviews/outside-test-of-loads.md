# An outside test of loads

The commit "Say what a successor's long list of stays costs" was tested on real processes, as a debug build on a very busy machine, by a tester who had written none of it.

## What was found

| find | fate |
|---|---|
| A card used a lactate of 14 whose `meta` marked it as deleted, and gave a plain risk for a deleted Patient or Encounter. Only loads read those marks. | Fixed. Both now read them in one place, `fhir/src/meta.rs`. |
| A tag whose system speaks of deletion and whose code is `true` was passed over, so the value stayed stored. | Fixed with it. |
| A whole stay without a time changed labels that a dated load had written, both on `/v1/stays` and from an export without a manifest. Only values were guarded, against promise 64. | Fixed. |
| A CSV file that Databricks had overwritten or never committed was loaded if it was named, as by `part-*`. Only Parquet files were checked. | Fixed. |
| A series without manifests is refused at its first load after the upgrade, if that corrects a corrected value again. | [Known](../../README.md#known-issues). Nothing but the count of versions proves such a series newer, and the redesign took that count out. |
| A full export that lists a deleted Observation exits with 4. | Known. |

Four things were seen and left, since each may be what the sender means:

- Labels without a time still correct dated ones if their export has a time. A nightly job could not correct a label otherwise.
- A result whose `encounter` has nothing but an extension joins a stay by its time.
- With `unique_encounter_ids`, `v-100` and `V-0100` are other stays than `V-100`.
- `patients_unexplained` can count listed patients again after an older mirror is restored. The model does not change.

## What held

- **170 random histories** of four patients and five nights had corrections, deletions, changes of sex and moved starts. Their jobs were old, overlapping or shuffled, with and without manifests and `--fhir-replace`.
  Release 58204880 began 90 of them, and its command sent many of the jobs of 40 others to the new site. Every stay ended as the newest night that had been accepted, and no hour from 2³⁰ on became a record.
- **Old tables** changed nothing of a series, by either route, and an older series undid no dated table.
- **Eight clients** sent 505 dated and undated loads of contested encounter ids, while the site was killed twice and the hub once. No encounter was stored under two patients, and each kept its newest confirmed value.
  The judge of a first run, of 758 loads, failed on a field that replies leave out when it is 0. It had by then found no encounter under two patients.
- **`--leave-out-others`** gave the same model under eleven combinations of old, lost and current `data/` and mirror.
- **161 variants** of an export, its manifest, its labels and a list for `tamsin missing` were read alike or refused, but for one. An id in decomposed Unicode is another id, as the reference says.

A first run that mixed tables with exports showed nothing, because its tables named the patients without their system.
