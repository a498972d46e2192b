# One hospital's first training stopped all after an erasure elsewhere

**Found by.** An independent test of the fixes to travelling members and learners.

**How it showed.** A hospital was down during a forced switch, and during the erasure of another hospital's patient. When it returned, the others refused predictions until it had trained the new model. Release d5d8d780 did not have this fault.

**Cause.** A site [puts a fall in a hospital's members down to erasures](retraining_at_one_hospital_costs_the_others_a_point.md) if the low watermark has risen since it last saw that hospital. It did so across an absence and across a change of model.

**Fix.** The site forgets what it has noted when the learner's identity changes, which a new weight does not do. It also forgets a hospital that returns from an absence with no member, as after an upgrade or a lost disk.

**What else was weighed.** Forgetting every absent hospital is simpler, but would excuse any holder that was down when its erasures were accepted.

**Cost.** One hospital whose every member was tainted while it was away is excused, so the others answer as they did in its absence.

**Test.** `one_hospitals_first_training_stops_nobody_even_if_it_erases_meanwhile`, since [the hospitals' own reports](site_that_starts_in_a_storm_without_a_base_answers_poorly.md) have replaced this rule.
