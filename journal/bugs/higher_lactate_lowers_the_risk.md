# A higher lactate lowered the risk of `mlp`

**Found by.** An independent test of the sites' engine.

**How it showed.** With the shipped features, which declare that lactate never lowers a risk, raising one hour's lactate lowered the served risk of many real stays.

**Cause.** `Features::undirected` dropped the directed inputs from one list, and not from a second list of their places that b9f5f4ce had added. From lactate on, each input was another's. The golden digests use features without a direction, and every twin runs the same code.

**Fix.** The second list is gone. Each input says where it lies.

**What else was weighed.** Filtering both lists would have left two things to keep in step.

**Cost.** Every `mlp` retrains once: see [the upgrade](upgrade_scrambles_mlp_members.md). The speed was not measured.

**Test.** `tests/test_fixed_risks.py` fails with d5d8d780. `leaving_out_the_directed_inputs_changes_no_other` tests the cause, and was not run without the fix. In the finder's script no risk fell in 272 stays.
