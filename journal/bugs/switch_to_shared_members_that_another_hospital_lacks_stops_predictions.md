# A switch to shared members that another hospital lacks stops predictions

**Found by.** An independent test of audits and of candidates' readiness, at 06b20d1d. Release d5d8d780 has it too.

**How it showed.** One hospital had set `min_serving_share = 0.9`, and the other had too few septic hours for a member. Both were ready for the switch, and the first then refused every prediction.

**The cause.** A site is ready by its own members, but answers by those of all hospitals.

**What was weighed.** Each site would have to report its share and the share that it demands. That changes a message, and has not been built. Holding the switch whenever any hospital lacks a member needs no message, but would let one small hospital block every federation that has not set a share. The bug refuses, and gives no wrong answer.

**The test.** [Its script](../../tests/known_bugs/model/switch_to_shared_members_that_another_hospital_lacks_stops_predictions.py) is an expected failure.
