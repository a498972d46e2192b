# How can a later FHIR export be loaded without losing values?

The counting of versions that this page chose has since been [replaced](a-stay-remembers-its-exports.md).

**Problem.** A row replaces its whole hour. An incremental export with one lactate therefore removed that hour's heart rate, and an observation that
became `entered-in-error` stayed stored, since it made no row at all. Nothing in an export's NDJSON files says that it is an increment.

| option | why not, or why |
|---|---|
| Merge cell by cell at the site | An hour keeps its *last* reading. The site knows no times, so a reading charted late would replace a later one, and a retraction could not bring back the earlier one. A new onset would not relabel the stored hours. Twins would differ by the order of loading. |
| Store each observation's id and time | That is a second kind of record, to be mirrored, checked and erased. |
| A flag that declares an increment | It is forgotten exactly when it matters. |
| **Send whole stays, and have the site refuse one that would lose a value** | What is stored is a function of the exports that were named, and the check needs no declaration. |

*The next three paragraphs are overturned in part; see [what an attack found](#what-did-an-attack-on-this-find).*

The command merges a full export with its increments, where it has every observation's id and time. A cell whose readings are all withdrawn or superseded is sent as
`withdrawn`, which is the site's permission to remove it. The check runs under the lock of the load itself, so two loads cannot slip past each other.
`POST /v1/records` is unchanged.

An increment with only new hours is refused too, though it used to load. Its label can change earlier hours that it does not carry.
A refusal is of one stay and not of the request, because a request is written in portions and the other stays are sound.

**What the site cannot see.** An increment that has a value for every stored hour and measurement of a stay looks like a correction. So does the first part that it ever gets of a stay.

## What did an attack on this find?

*Moving a stay is overturned; see [the second attack](#what-did-a-second-attack-find).*

A first reading from outside reproduced seven bugs, and they had two causes.

**Removal was added to a store that assumed that rows only grow.** The check for lost records asks whether the confirmed rows are among the disk's, so a restored
backup brought a withdrawn hour back unnoticed. The blank hour that stood in for an emptied patient was trained on, so twins differed by the order of two stays. A stay
without values enrolled its patient, whose erasure then said `erased`.

Now a removed hour stays in the frame's history, beside the records, and has a hash like any row. To the loss check it is a correction. We did not keep it as a row
without values among the records: every reader of a chart would have had to skip it, and `POST /v1/records` takes such rows as real. Training never decodes the
history, and passes over a patient who has no record left. Enrolling takes a record, sent or stored.

**What was absent or unread was taken as fine.** `deleted` files, packed files, nested folders and a retraction without `meta.lastUpdated` were ignored. So was
an identifier that a Patient had lost, and erasing its real owner then took a stranger. A stay that moved to another Patient was stored twice. Withdrawing one
observation removed another's value, since `withdrawn` named a cell.

Now every file and line is used, superseded, counted or refused. For changes to what is stored, we weighed these:

| the load proves that it knows the stay by | why not, or why |
|---|---|
| the manifest's `_since` | A manifest is optional, and an older full export passes. |
| sending the values that it supersedes | A value can return: after 80, 140 and 80 again, the older series 80, 140 passes, and revives the retracted 140. |
| **sending each hour's versions, one for each export that changed it** | The stored value must be among them, and they must be more than the site has seen. The site keeps a count for each corrected cell, and no former value. |

This closes what the site "cannot see" above, except for the first part that it ever gets of a stay. The price is that a fresh whole export which corrects a value needs
`--fhir-replace`: from outside, it looks like an increment. The command no longer sends `withdrawn`.

A stay's key is a hash of its patient and encounter, so the site could not find a copy under another patient. Frames now also keep a hash of the encounter alone.
A dropped identifier is the operator's to decide, since a retired number and a mistyped one look alike. Neither an identifier that is dropped nor an Observation that moves is
noticed if the earlier export is not named.

## What did a second attack find?

A second reader reproduced eight more, with one cause: **the loader had answered each doubt by doing more on its own**, and each automatic step was exact only in the case that prompted it.
Now it refuses where it cannot be certain, and says what to do.

| finding | now |
|---|---|
| After a move, the new patient's erasure was `complete` while a checkpoint trained on the stay served. A restored backup brought the stay back under the former patient. | Moving is deleted. The loader refuses any version of an Encounter with another subject. The site keeps a stay its first patient's, even once emptied, until that patient is erased. |
| `site-1\|right` hid a copy that `right` would have shown. | The site compares the system's permanent name. |
| A number that became shared kept its link, and a deleted Patient's links were sent. | Both are dropped identifiers. A deletion is a version of the Patient that has no identifiers. |
| Older exports undid `--fhir-replace`, which had lowered a cell's count of versions. | A cell that is changed on the sender's word can change again only on the sender's word. |
| An export with nothing usable succeeded, and with `--fhir-replace` emptied the stays. | It fails before anything is sent. With that flag, so does one labelled stay that has neither a value nor a retraction. |
| The trail's line for a replacement was only queued, and `withdrawn` had none. | A load of stays that can remove a value is saved in the trail first. |

We were wrong to think that removing the former copy makes a move exact. An erasure follows pseudonyms, and checkpoints and backups know that copy only by the former patient's.
Adding one to a replaced cell's count was weighed too. It would refuse the fresh export's own increments for a while, and still admit an old series that is long enough.

## Whose number is a Patient.id?

The guard against a server's counter looked at the Patient's identifiers, so it was off when they were absent or left out. Two hospitals' Patient 7 then became one shared
id, and one erasure took both. No look at one export can show what another hospital's server has. So where bare ids are shared, `--fhir-id-system` is now always required.
Where they are local, an id of digits alone requires it, whatever else the export has. The warning for the cases in between is gone.
