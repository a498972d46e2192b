# Which files are one export, and when is a series whole?

**Problem.** Five open bugs came from guessing which files a manifest is about. A parent of two full exports was read as one old export unless their requests happened to differ in `_since`.
Files that were named one by one ignored the manifest beside them, so a partial export or a missing night passed. A linked folder hid its manifest, and an old export then removed newer records.
Each earlier fix had added a case, and three of them were undone because they refused some honest job.

**The rule.** An export is one folder with its manifest or log. A parent of such folders is a series, and its own log is ignored. A file or folder that is named within an export is read with that export's manifest, found along both the path as written and the path that its links lead to. Anything else has no time.

| for files that are named beside a manifest | what happens |
|---|---|
| Ignore the manifest, as before | Three open tests: a partial export, a missing night and a missing file of deletions all load with exit 0. |
| Read the manifest with whatever is named | Tried before. [An old file took the time of a newer manifest](../bugs/old_file_takes_the_time_of_a_newer_manifest_beside_it.md), and removed newer records. |
| Guess from the types in each file | Tried before, and left out. |
| **Read it if every file of that export is named, and otherwise refuse** | No file is given a time that may not be its own. A file that begins with an unused type, such as Condition, need not be named. |

The price is paid by a job that keeps a whole series as files in one folder, beside one or several manifests. It [used to load](../bugs/series_of_files_beside_one_log_is_refused.md), unchecked. It is now refused, and told to give each export a folder.
Three tests demanded the old behaviour, and now demand the refusal and that the same files load once they are parted. A fourth let `--as-of` overrule a manifest above the named file, and now demands the manifest's time.

**Completeness is judged for each request.** A folder's last page of Patients used to hide a missing page of Observations. A page now needs a last page with the same request and time, and each request for results extends its own chain of increments.

## A later full export that lacks something

If a full export lacks a result that an earlier one has, and no export deletes it, an increment is missing. The difficulty is that a manifest leaves out the parameters of a POST, so an increment can look like a full export.
[The earlier attempt](../bugs/later_full_export_hides_a_missing_deletion.md) judged by the share of repeated results, and refused overlapping increments.

A request that quotes any parameter was a GET, so without `_since` it is full. A bare one counts as full for a stay only if it has both the stay's Patient and its Encounter, or repeats one of them unchanged.
That still refuses an increment by POST in which both have changed. Its bytes are those of a full export with deletions, so the refusal is right in doubt. It first says how to add `_since` to the manifest, since the earlier advice to start afresh had removed records.

Our first version also took a missing Encounter for a deleted one whenever the export had results of the stay. That refused three of our own series, whose exports of laboratory results name no `_type`. An Encounter now counts as gone only if the export has its Patient.

## A new Group's first increment

Some servers give a Group a new id each night, so such an increment may continue any export. A vote among its stays used to decide whether it was another unit, and any result from before `_since` counted as a stay's beginning.
So one stay that went on let another be stored without its first two days. Each stay is now judged by itself: an earlier export has it, or the increment has its first hour. One case of the old test is refused now, a stay that was entered late and has no result in its first hour. It needs `--fhir-partial`.

What remains unproven is a stay whose first result was amended after `_since`, while its other early results were not. Refusing every stay that is entered late would close that, and would refuse nearly every series whose Group gets a new id.

## Deletions in `meta`

Azure's server exports a deletion as the resource's type and id with an extension in `meta`, and others use a field or a tag there. Any field, extension or tag of `meta` whose name speaks of deletion is now read before the resource is.
It is a deletion if its value says so, nothing if its value is false, and otherwise a refusal that names it.
