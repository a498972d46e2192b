# Hours in a ward's bed counted as intensive care

**Found by** an outside test of cards and loads.

**How it showed.** An Encounter listed a bed in intensive care and then one on a ward, with no end for the first. The ward's hours counted, with no warning.

**The cause.** No bed counted as a move, since some servers list beds beside their unit.

**The fix.** A bed ends a time in another bed. It ends a time in a unit if it lies in some other known Location. If the patient may otherwise have left, the hours are kept, the card warns and the load counts it.

**The test** is `a_bed_on_a_ward_ends_intensive_care_or_is_doubted` in `crates/fhir/tests/hospitals/stays.rs`.

**What it costs.** A hospital that lists bare beds beside a unit without a status gets a warning after each change of bed, until it sends its Locations.
