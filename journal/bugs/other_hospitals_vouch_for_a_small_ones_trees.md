# Large hospitals' scores vouched for a small one's trees

**Found by** an outside test of members, on real processes of 0718e156.

**How it showed.** Only a small hospital had a sign, and its score had under ten septic patients. During erasures it answered without its trees, several points worse.

**The cause.** Its score was too small to be believed, and yet did not count as missing. So the others' scores, which had found nothing, spoke for it.

**The fix.** Trees are [handed over](../decisions/one-handover.md), and [no estimate allows an answer](../decisions/no-estimate-allows-an-answer.md) without them.

**The test** is `no_low_score_allows_an_answer_without_members_whose_weight_can_matter` in `crates/learn/src/worth/tests.rs`.

**The cost.** A site now refuses while its trees are first trained, which takes about a second.
