# A list of widely linked patients stops every hospital

**Found by.** An outside test of large loads and floods.

**How it showed.** One list named 700 patients, each with 64 linked identifiers. It was sent again after each 503, and got no 202 in 100 s. Meanwhile other hospitals refused 7 requests and 4 predictions.

**The cause.** For each try, the leader sent the site a receipt for every pair of each person's identifiers. That is 2,016 for each person and 1.4 million in all. A step was bounded by identifiers, so it made them all at once. The site gave the call up after 8 s, and the leader still carried out every try.

**The fix.** A step takes only as many orders as fit into [the leader's budgets](../decisions/the-leaders-turns-and-budgets.md), which count pairs too (`crates/hub-rules/src/portions.rs`). That is nine or ten such patients. The site sends the rest again.

**The tests.** `no_step_makes_many_receipts_for_widely_linked_patients_nor_does_a_repeat` counts the receipts of each step. With 350 patients, the finder's script got its 202 in 15 s on a busy machine. No step took over 0.22 s, and nothing was refused elsewhere.

**The cost.** Such a list takes a call for each step. A repeat is as much work as the first try, since the site may lack the receipts.
