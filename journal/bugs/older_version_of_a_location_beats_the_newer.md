# The older version of a Location beat the newer

**Found by** an outside test of exports.

**How it showed.** An export with history listed a unit's newer version first, and six hours in the emergency department were stored as intensive care.

**The cause.** For Locations and unlabelled Encounters, the line that was read last counted.

**The fix.** They are ordered like all other resources. If nothing orders two versions, their hashes do, so that the order of the lines never matters and no unused resource refuses an export.

**The test** is `only_the_newest_version_of_a_location_or_an_admission_counts` in `crates/fhir/tests/hospitals/stays.rs`.

**What it costs.** A load keeps about 130 bytes for each such resource.
