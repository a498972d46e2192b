# One hospital's layout stopped predictions everywhere

**How it showed.** A tester of the operator's tools gave one of three hospitals the guide's own example, 250 shards, in a federation with members.
Every risk at every hospital then carried `partial_model`, and with `min_serving_share = 0.9` every prediction was refused. The same happened after a switch to members that had been called ready, if the line was already there.

**Cause.** A site followed its own layout whatever the budget. It then left out the members that did not fit, and every hospital rightly counted those as missing.

**Fix.** A site follows its own layout only if that many members, each at the cost by which a proposal is judged, fit its budget (`require_room` in `site/src/layout.rs`).
Otherwise it trains the federation's layout, and its status says why. It decides this for the serving plan and for the candidate, and again whenever the budget or the membership changes.
A layout with no more shards than the federation's is always followed. This overturns the last sentence of [the budget's entry](../decisions/one-budget.md), as far as it concerns layouts.

**Test.** `base::a_hospitals_layout_is_set_aside_until_its_members_fit_the_budget`. It replaces a test that demanded the old behaviour.
`unsound::members_that_their_hospital_trims_do_not_count_as_serving` now has members that outgrow their sample, since a layout alone no longer has any left out.

**Cost.** A hospital that chose many shards for quick erasures gets the federation's slower ones until it chooses a number that fits. When the budget is raised, its own layout is trained from nothing.

**What is left.** Members that cost more than their sample did are still left out, and predictions say so.
