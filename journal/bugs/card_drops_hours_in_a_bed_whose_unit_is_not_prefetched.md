# A card took a bed in intensive care for a ward

**How it showed.** A later independent test of the clients and connectors found it. A patient lay in "Bed 4", a part of the medical ICU, before moving to another ICU. The card left out those hours, with no warning.

**Cause.** The prefetch did not ask for what a Location is part of, and any named place counted as known.

**Fix.** The prefetch asks for it with `_include:iterate=Location:partof`. If an earlier place still lies in a Location of which nothing is known, the card warns and a load counts the stay.

**Cost.** A server that does not support that parameter gives more warnings. The new template was not tried against a real EHR.

**Tests.** `a_bed_whose_unit_is_not_known_puts_the_start_of_intensive_care_in_doubt` in `crates/fhir/tests/hospitals/meanings.rs`.
