# A unit without a start was taken for time before intensive care

**Found by** an outside test of cards and loads.

**How it showed.** A patient moved from the MICU, whose entry had only an end, to the SICU. The first 30 hours were left out with no warning.

**The cause.** Entries without a start were dropped as soon as any other had one.

**The fix.** Such an entry begins when the patient left the unit before it, or else with the Encounter. If that changes the stay, or cannot be told, the card warns and the load counts it.

**The test** is `a_unit_without_a_start_keeps_its_hours` in `crates/fhir/tests/hospitals/stays.rs`.

**What it costs.** Nothing.
