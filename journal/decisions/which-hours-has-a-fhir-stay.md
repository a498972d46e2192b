# Which hours has a FHIR stay?

**Problem.** The model counts hours from admission to intensive care, and the hour moves the risk. Cards and loads counted from `Encounter.period.start`, but many servers have one Encounter for the whole time in hospital.
On real stays that gave 359 false alerts where 68 were right. Cards and loads also had separate code for what belongs to a stay: a card used a result that named no Encounter, and a load dropped it.
Both dropped results under the admission that the stay is `partOf`, which is how MIMIC-on-FHIR relates its Encounters.

**Decision.** `fhir/src/stay.rs` alone says when a stay began and where an observation lies. A card turns each answer into a warning or a note, and a load into a count. Nearly every test of it gives the same resources to both, and compares the hours.

## When did intensive care begin?

| option | why, or why not |
|---|---|
| Warn if an Encounter has several locations | The risk stays wrong, and a load would train on the ward's hours. |
| Read only `Location.type` | A prefetched Encounter has references and names, and no Locations. A hospital that sent nothing new would have gained nothing. |
| Have each hospital list its units | It is exact, but the default would be wrong. |
| **Types, then names, then the hospital's list; doubt otherwise** | Chosen. Names are a heuristic and are English. A unit that is missed gives a warning. One that is wrongly taken for intensive care does not, so words such as "step-down" rule a name out, and each card states the time from which it counts. |

An Encounter that says nothing of places gets a note and no warning. It is what a unit's own Encounter looks like, so a warning there would be on every card of a hospital that did everything right.
The price is that a whole admission without locations still counts its days on the ward. Nothing in such a call shows them.

**Readmission.** An absence of under 24 hours, as for an operation, does not end a stay. The number is a convention, and we had no transfers to fit it on. After a longer one a card counts afresh. For a load there were three choices:

- Keep the latest stay. Then each readmission would rewrite all the stored hours, and sepsis in the first stay would label all of the second.
- Store each under an invented id, such as `e1#2`. A retraction of the Encounter has no locations, so a fresh series could not know to remove the second.
- **Keep the first, and count the rest as skipped.** No later transfer changes it. It costs the readmissions' training data, unless they have Encounters of their own.

**A date alone.** Midnight would add up to 23 empty hours, in a time zone that the date does not give. Both now count from the first reading whose written date is not earlier, and say so.
Loads used to refuse this because an earlier reading shifts every hour, but the versions of [whole stays](whole-stays-from-fhir.md) carry such a shift like any other correction.

## Which results belong?

Taking every result of the patient within the stay's time was the simplest rule. We kept unrelated Encounters out, because cards already promised that, and gave them their own count in a load.
A result that does not name the stay must name its patient: FHIR also uses `partOf` for a newborn's Encounter within the mother's.

Placing by time opened a hole that had not existed: an Encounter without an end would take the patient's results for ever. So a finished one ends at its own last result, and in a load any ends when the patient's next labelled stay begins.
A load now keeps the readings of a labelled patient's other visits in memory too, since the Encounters may come after the Observations.
On an export of 160 MiB, with 2,000 stays and a fifth of its 500,000 results under no Encounter, a load's peak memory went from 303 to 351 MiB, and it now stores that fifth. It took 3.3 to 3.4 s before, in a release build,
and 3.9 to 4.9 s after, in a debug build, so the times only show that nothing grew out of bounds. A card of 1,000 observations took 19 and 22 ms in those builds.

## Whose Patient is it?

A card compared only the id in `https://other.example/Patient/7`. It now refuses an address that is neither the call's `fhirServer` nor listed in `fhir.toml`, as a load does. Using the value with a warning would still have been a stranger's risk.
A relative subject belongs to the server in its entry's `fullUrl`. But a server behind a gateway writes its inner address into every `fullUrl`, so one address on all of them warns and does not refuse.
