# What does a reader do with something that is present but unreadable?

**The problem.** Files that were shaped like those in public bug reports gave wrong risks with no warning. A lactate of 14 from a retracted visit joined the real stay, because it named that visit by number.
A superseded lactate won, because its `issued` had no zone. A redacted search got a plain risk. A Databricks folder stored a patient whom the hospital had taken out of the table.
All had one cause. A reader returned `None` both for a field that was absent and for one that it could not read, and absence has a generous meaning: a result that names no Encounter joins a stay by its time.

**The rule.** We went through every reference, time and status that the readers take. Each is now understood or named, and the types keep "unreadable" apart from "absent".

| field | before | now |
|---|---|---|
| `encounter` or `partOf` by `identifier` or by a search; STU3's `context` | absent | It is resolved against the Encounters' own numbers. If several have the number, the least related counts. |
| the same by `display`, as a contained resource, or of another type | absent | It names some other visit, so the result is left out and reported. |
| `issued` or `lastUpdated` without a zone, between two results for one time | absent, so the higher value won | Two such times are compared with each other. If the clocks differ or one is unreadable, and the values differ, that is reported. |
| a result's status in capitals, or one that FHIR does not define | final | Capitals are understood. Any other is left out and reported. |
| an Encounter's unknown status, unreadable end, or unreadable time or status of a location | an open stay | It is reported. |
| `class` that is no Coding | presumed intensive care | The unit is in doubt. |
| `REDACTED`, `SUBSETTED` or `MASKED` in `meta.security`, or on a resource inside a call | ignored | A card warns, and an export is partial. |
| a call's `patientId` of `Patient/anna` | another patient | It is understood. |

**The options for an unreadable field.** None of these was timed, since they differ only in what they answer.

- Refusing the export or the card is the simplest. But a server that omits the zone of `issued` does so on every result, and nearly all of those have no rival, so its hospital would lose everything over a tie-break.
- A warning for every such result would stand on every card of that hospital, and nobody would read it. So the doubt is named only where two values compete.
- Reading a time without a zone in the zone of the result's effective time is a guess, and we did not take it.

**Logs of Parquet folders.** A fixed list of known logs is the same fault: an unknown log counted as none. We first meant to refuse any folder in which an unread file names a Parquet file.
That refuses a folder with its own `load.py`, a notebook or a README, so only names that begin with `_`, where Hadoop's writers put their notes, and manifests are searched.
We also meant to refuse a Databricks folder with stale files. But those stay for two days after every overwrite, so a nightly job would never load. Its markers are read instead.
A table whose log lies elsewhere, such as in a catalogue's database, still looks like a plain folder.

**The tests** are in `crates/fhir/tests/hospitals/unreadable.rs`, which gives each case to a card and to a load, and in `crates/records/tests/dialects.rs`.
