# A patient who joined a Group late lost his first hours

**Found by** an outside test of clients.

**How it showed.** An increment had a new member's Encounter and only the results since its `_since`. His stay was stored as a whole one without its first 30 hours.

**The cause.** The first hour was demanded only in the first increment of a new Group.

**The fix.** It is demanded of any stay that first appears in a Group's increment and began before its `_since`.

**The test** is `a_patient_who_joins_a_group_late_needs_her_first_hour` in `crates/fhir/tests/hospitals/series.rs`.

**What it costs.** A stay that was entered late, and truly has no result in its first hour, needs `--fhir-partial` or a new full export.
