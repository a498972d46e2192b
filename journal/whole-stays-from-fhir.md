# How can a later FHIR export be loaded without losing values?

**Problem.** A row replaces its whole hour. An incremental export with one lactate therefore removed that hour's heart rate, and an observation that
became `entered-in-error` stayed stored, since it made no row at all. Nothing in an export's NDJSON files says that it is an increment.

| option | why not, or why |
|---|---|
| Merge cell by cell at the site | An hour keeps its *last* reading. The site knows no times, so a reading charted late would replace a later one, and a retraction could not bring back the earlier one. A new onset would not relabel the stored hours. Twins would differ by the order of loading. |
| Store each observation's id and time | That is a second kind of record, to be mirrored, checked and erased. |
| A flag that declares an increment | It is forgotten exactly when it matters. |
| **Send whole stays, and have the site refuse one that would lose a value** | What is stored is a function of the exports that were named, and the check needs no declaration. |

The command merges a full export with its increments, where it has every observation's id and time. A cell whose readings are all withdrawn or superseded is sent as
`withdrawn`, which is the site's permission to remove it. The check runs under the lock of the load itself, so two loads cannot slip past each other.
`POST /v1/records` is unchanged.

An increment with only new hours is refused too, though it used to load. Its label can change earlier hours that it does not carry.
A refusal is of one stay and not of the request, because a request is written in portions and the other stays are sound.

**What the site cannot see.** An increment that has a value for every stored hour and measurement of a stay looks like a correction. So does the first part that it ever gets of a stay.

## Whose number is a Patient.id?

The guard against a server's counter looked at the Patient's identifiers, so it was off when they were absent or left out. Two hospitals' Patient 7 then became one shared
id, and one erasure took both. No look at one export can show what another hospital's server has. So where bare ids are shared, `--fhir-id-system` is now always required.
Where they are local, an id of digits alone requires it, whatever else the export has. The warning for the cases in between is gone.
