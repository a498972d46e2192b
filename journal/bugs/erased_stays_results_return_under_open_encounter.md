# An erased stay's results came back under an earlier stay

**How it showed.** An independent test of the clients and connectors found it. A first Encounter had no end, and the laboratory's results named no Encounter. The second stay was erased and taken out of the labels. The next load stored its results as late hours of the first.

**Cause.** Only a labelled Encounter ended an open stay.

**Fix.** The reader keeps the time of every Encounter that has begun, even if a later export withdraws it. Any that `partOf` does not connect with an open stay ends that stay, in a load and on a card. If the stay has results of its own from after that Encounter's end, it only lacks that Encounter's time.

**What else was weighed.** Ending the stay in every case would drop all later laboratory results after a consultation that has an Encounter of its own. Counting only inpatient Encounters would miss an erased one of another class.

**Cost.** Every Encounter is kept in memory while the exports are read. A stay that was stored with another's results needs `--fhir-replace` once.

**Tests.** `a_later_encounter_takes_its_time_from_an_open_stay_even_without_a_label` in `crates/fhir/tests/hospitals/meanings.rs`.
