# Trees that added nothing stopped predictions

**Found by** an outside test of members, on real processes of 0718e156.

**How it showed.** On real records the trees added 0.2 points, and 98% of predictions were refused during erasures, although `init` and `plan` had forecast none.

**The cause.** The upper end of their score was 1.2 to 1.5 points, and each erasure dropped the member at once. The forecast gave its scores no error.

**The fix.** The trees are [handed over](../decisions/one-handover.md), and none of the predictions in that case is refused. The forecast uses the sites' own rule, which no longer turns on the score, and simulates the handover.

**The test** is `a_storm_refuses_nothing_while_trees_are_grown_again` in `crates/tamsin/tests/federation/handover.rs`.

**The cost.** The fence and the purge wait for the replay.
