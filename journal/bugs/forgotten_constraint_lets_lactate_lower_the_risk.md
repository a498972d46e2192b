# A forgotten constraint let lactate lower the risk

**Found by** an outside test of members, on real processes of 0718e156.

**How it showed.** A scikit-learn learner said `monotone = True` and passed no constraints to its trees. Its members were served, and a higher lactate lowered the risk in many real stays.

**The cause.** An export was tried on two patients, whose other inputs were all 0 or all 1. Trees ask about lactate in a few leaves, which those two did not reach.

**The fix.** Each input with a direction is swept through ten values in 130 made-up patients, in one batch. The same members are now left out and named, and no risk fell in 272 real stays. It is still no proof.

**The test** is `a_learner_that_goes_the_wrong_way_in_only_a_few_of_its_leaves_is_caught` in `crates/worker/src/directions.rs`.

**The cost.** Loading such a member scores 1,300 rows for each input with a direction, where it scored 14. A learner with a window gets as many times fewer patients as the window has hours.
