# An unreadable date of birth dropped a stay's age in silence

**Found by** loading FHIR exports with their dates spelt in other ways, after a review had suspected it.

**How it showed.** With a `birthDate` of `01/01/1960`, or a `gender` of `M`, a stay was stored without its age or sex, and nothing gave the cause.

**The cause.** What could not be read was treated like what was absent.

**The fix.** `tamsin load` counts both among what it skips, and says how they must be written.

**What else was weighed.** Refusing the export would hold up every stay for one Patient's slip, and a stay may lack both values anyway.

**The cost, and what is left.** A card does not warn of them.

**The test.** `a_date_of_birth_or_a_gender_that_cannot_be_read_is_counted` in `crates/fhir/tests/hospitals/meanings.rs`.
