# A pulmonary pressure was read as the blood pressure

**How it showed.** An independent test of the clients and connectors found it. German profiles give each component its exact code beside the general one. A normal 28/12 in the pulmonary artery gave the risk of a patient in shock, with no warning.

**Cause.** One listed coding was enough, whatever else the Observation said.

**Fix.** A value is left out, with a warning, if another of its LOINC codes is unknown or ignored. A pressure is also left out if its panel, body site or words put it in the lungs, the heart or a vein (`crates/fhir/src/pressure.rs`). A code that the hospital has added to its mapping settles the doubt, and a further column's code wins over a standard one.

**What else was weighed.** Doubting every component of an unknown panel would drop blood gases and blood counts.

**Cost.** An honest value with a second, unknown LOINC code needs that code in `fhir.toml`. Stored stays with such values need `--fhir-replace` once. No clinician has checked the lists of panels and sites.

**Tests.** `a_pulmonary_pressure_is_no_blood_pressure` in `crates/fhir/tests/hospitals/meanings.rs`.
