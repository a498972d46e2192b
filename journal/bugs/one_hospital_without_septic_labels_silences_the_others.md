# One hospital without septic labels silenced another's alerts

**Found by** an outside test of members, on real processes of 0718e156.

**How it showed.** Two hospitals served `mlp`. The larger sent its stays before any septic label had reached its feed. The other hospital's risks fell a thousandfold, and its alerts from 80% of septic hours to none, with no warning.

**The cause.** The member that had seen no sepsis voted by its records. With over half of them it was the weighted median, and the vote drew every other opinion to within 14.5 times its risk of next to nothing.

**The fix.** By [the rules for scarce sepsis](../decisions/members-that-saw-little-sepsis.md), such a hospital's members are left out and named, and a hospital where sepsis is rare votes in proportion to its rate. In the same case the alerts now go from 83% to 79%, since the base changes, and the AUROC from 94.5 to 94.0.

**The test** is `a_hospital_without_sepsis_changes_no_other_hospitals_risks_and_is_named`, with `a_hospital_where_sepsis_is_rare_does_not_become_the_median_by_its_size`, in `crates/learn/src/blend/tests.rs`.

**The cost.** While a hospital's members are left out, risks can have the warning `partial_model` everywhere.
