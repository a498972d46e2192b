# A switch to shared members that another hospital lacked stopped predictions

**Found by** an independent test of audits and of candidates' readiness, at 06b20d1d. Release d5d8d780 has it too.

**How it showed.** One hospital had set `min_serving_share = 0.9`, and another had too few septic hours for a member. Both were ready for the candidate, and after the switch the first refused every prediction.

**The cause.** A site judges its readiness by its own members, but the setting counted every hospital's.

**The fix.** The setting no longer demands another hospital's members that have seen too little sepsis, just as it demands none of a hospital that does not contribute. Risks still have the warning `partial_model`.
We had first weighed having each site report the share that it demands, or holding the switch up whenever a hospital lacks a member. Neither would have been enough, since a hospital without septic labels can also arrive later.

**The tests** are `no_least_share_demands_the_members_of_another_hospital_that_has_too_little_sepsis` in `crates/site/src/extent.rs`, and the script of this name in `tests/known_bugs/fixed/`.

**The cost.** None that we know of.
