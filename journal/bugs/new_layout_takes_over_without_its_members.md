# A new layout took over without its members

**Found by.** An independent test of the sites' engine.

**How it showed.** Erasures took three of four new members. The site dropped the old layout all the same, and refused predictions.

**Cause.** A lineage counted as whole if each shard had been finished at some time.

**Fix.** A layout takes over, and a candidate is ready, only while it also has [enough members](slow_candidate_is_never_ready_under_steady_erasures.md).

**What else was weighed.** Demanding every member would never end under steady erasures, even when the old layout lacks as many.

**Cost.** A switch can come later.

**Test.** `test_a_candidate_that_has_lost_a_member_is_not_ready`.
