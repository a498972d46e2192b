# Trees that had seen no sepsis silenced every alert

**Found by** an outside test of members, on real processes of 0718e156.

**How it showed.** A hospital sent 6,000 stays without a septic label. Its member had no tree, only a risk of 1 in 200,000, and got half of the log-odds. Every risk there fell some forty times below the base's, with no warning.

**The cause.** A member's standing went by its records alone.

**The fix.** By [the rules for scarce sepsis](../decisions/members-that-saw-little-sepsis.md), members at home have no standing with a few septic patients or none, so the hospital serves its base and names them under `left_out`.

**The test** is `trees_that_have_seen_little_sepsis_keep_the_alerts_of_the_base` in `crates/tamsin/tests/federation/worth.rs`, which counts alerts in what a client gets.

**The cost.** The upgrade gives such a hospital's contribution another name, and its risks other bits.
