# How does a site know that a FHIR stay is newer than the one that it has?

**Problem.** A site used to work that out from the stay alone. `tamsin load` sent every version of every hour, and the site counted them. Retractions and dates travelled as rows with hours from 2³¹ and 2³⁰, and each stay was sent under two times.
A dozen open bugs were of this design. An old export undid a corrected sex, since a stay had one time for all its resources. Replaced labels returned once the start had moved, since an onset was an hour.
Seven honest series were refused, mostly because counts from before and after a fresh start cannot be compared. Each fix had added a special case, and several had to be undone.

**The design.** The command now says where the stay came from, and the site keeps that beside it (`store/src/sources.rs`):

- **Statements.** A keyed hash of each thing that an export says of the stay: its Patient, its Encounter, its results, and each retraction. A series that has all the stored ones in order continues them, like a fast-forward in Git, and may change anything.
- **A clock.** For each type, Group and filter, the time that the series has reached. A series that is behind in any of them changes nothing, even with `--fhir-replace`.
- **A hash of the outcome,** which shows whether a table has changed the stay since.
- **The instants of its onsets,** also keyed.

Any other series must be whole up to each stored time. It may then add values, and change them if it has passed through the stored ones or the operator vouches for it. A value is removed without that word only if the series once had it.

## What was weighed

| a stay's exports are named by | why not, or why |
|---|---|
| their time and request | A partial download would replace the whole one, and exports without a manifest have neither. |
| a hash of the whole export | Taking an erased patient out of the kept files would break every other stay's list. |
| one hash of all that an export says of the patient | A deletion names no patient, so its export's hash would change when the full export is named before it. Labelling a second stay would change it too. |
| a hash of each resource | It would double the size of a stay. Its one gain is that an export without a manifest could be added to between two loads, as one old test did. Such a series now needs the flag to change a value. |
| **a hash of each part, and of each retraction** | None depends on other stays or exports. A part that only repeats the last is left out, so a closed stay's list stops growing. |

**A list alone is not enough.** We first gave each statement its export's time, and had no clock. But an increment that says nothing of a stay still says something. If a result is made on Monday and deleted on Tuesday, an increment over both days has only a deletion that names no stay.
The full export with Monday's increment then continues the stored list, and stores the deleted result. So times belong to requests, and not to statements.

**The first plan let any other series replace only if all its exports were newer than the stored ones.** That refuses a full export with one cumulative increment, and the same vital signs with newer laboratory results, even with the flag. The clock takes both.

**A fast-forward must not remove what it never had.** The same exports under another mapping, or without their Locations, have the same list and other rows. We weighed a hash of the mapping. Demanding that the series once had each removed value is simpler, and also keeps the hours that a table has added.

**Without times,** a fresh export can have the very bytes of the old full export, when a value has gone back. The old increments would then continue it. So a fresh start keeps the hashes of the statements that it drops, and an undated series that has one proves nothing.

## What the property test shows

`crates/fhir/tests/hospitals/histories.rs` makes a server's history of six nights, in which values often return, and loads random jobs through the real reader and the real store: parts of series, series with a night missing, overlapping increments, and exports of only Patients or only laboratory results, with and without the flag.
Its judge knows only the server's true states. It found no older value stored and none lost in 3,000 histories, and runs 1,000 each time. Three further properties demand that an honest series is never refused, and that a joined copy brings its list along.

We then switched off one rule at a time, with 1,000 histories for each property:

| without | the properties |
|---|---|
| the list of statements | fail after 9 and 26 histories, both of which allow exports without manifests |
| the check of a later full export | fail after 40 |
| the clock of a series that continues the stored one | pass |
| the demand that any other series is whole, and not only late | pass |
| the start that later series must begin with | pass |
| the times of a series that changes nothing | pass |

We had expected all six to fail. With times, the rules overlap: the stay's own time or the check for missing increments refuses most of those jobs first, and the rest need rarer ones than 1,000 histories have.
`tests/test_fhir_series.py` has a case for the clock and one for the fresh start. The other two rules rest on argument.

## The upgrade

A stay of an earlier release has no list. It adopts that of the first series which has an export of its stored time, or is whole up to that time, and which only adds values or passes through the stored ones.
`tests/earlier/58204880-series.tar.xz` has a correction, a deletion, a replaced onset and two retractions that came first. It opens with the same model, refuses the older series, takes the next night, and ends its alarm after a lost disk.

## What stayed

- **A table that is sent to `/v1/stays` by hand is still judged by counting its versions,** in 30 lines. That is its documented form, and its sender states the versions, so nothing is guessed. FHIR loads no longer pass through it.
- **A stay that has only a retraction still withdraws the hour before admission,** since earlier checksums have that hour. It used to be sent only while the stay was empty, so a resend of the grown stay never ended `records_missing`. It is now sent by every series that was once in that state.
- **The code grew,** by about 700 lines without tests. What went is the guessing: restarted counts, the two rules that told a moved start from old labels, the rows for retractions and dates, the second sending, and the search for hidden times.
- **An increment of a narrower selection still dates the stay that it continues.** An earlier full series is then refused until it has caught up.
