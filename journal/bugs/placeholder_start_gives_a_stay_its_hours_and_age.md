# A placeholder gave a stay its hours and its age

**Found by** an outside test of cards and loads.

**How it showed.** An Encounter began on 1970-01-01. A patient of 65 was stored as a child of 10 in about hour 500,000.

**The cause.** Only the date of admission was checked for placeholders.

**The fix.** Every time of an Encounter or a result is read by one function, for which 1970, earlier years and those from 2900 on are no time. A load also refuses a stay whose first result comes over 180 days after its start.

Tables had the same fault: seconds that are read as milliseconds fall into January 1970, passed for real, and would have been erased by a limit on age. All of 1970 is now refused, and a limit passes over such dates that are already stored.

**The test** is `a_placeholder_or_a_slip_becomes_no_hour` in `crates/fhir/tests/hospitals/stays.rs`, and `crates/records/tests/dates.rs`.

**What it costs.** Nothing.
