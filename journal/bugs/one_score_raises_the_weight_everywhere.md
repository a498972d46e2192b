# One hospital's score raised the weight everywhere

**Found by** an outside test of members, on real processes of 0718e156.

**How it showed.** Of five hospitals, four were too small to hold anybody out. The fifth's score gave the members the weight 0.5 at all of them, and their risks were worse than the base's.

**The cause.** Scores without septic patients were dropped before the hospitals were counted, so the bound on one hospital's word saw a federation of one.

**The fix.** The bound goes by the hospitals in the version. A hospital that votes without a telling score counts as having gained nothing. The share at the small hospitals is now 0.01.

**The test** is `one_score_among_three_hospitals_earns_no_weight_elsewhere_even_if_it_is_the_only_one` in `crates/learn/src/worth/tests.rs`.

**The cost.** If only one of three or more hospitals has records, the others no longer get a large weight on its word. The same version can then give other risks than before the upgrade.
