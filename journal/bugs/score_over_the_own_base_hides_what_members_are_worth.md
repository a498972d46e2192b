# A score over the hospital's own base hid fifteen points

**Found by** an outside test of members, on real processes of 0718e156.

**How it showed.** Sepsis showed in other vital signs at one of four hospitals. During erasures it answered with an AUROC of 82 for 98.6, while its status put the trees at under a point.

**The cause.** Members are scored over the hospital's own base, which knows a local pattern as well as they do. The base that answers without them is mostly the others'. We had held that the own base is always the weaker one.

**The fix.** The trees are [handed over](../decisions/one-handover.md), and [no estimate allows an answer](../decisions/no-estimate-allows-an-answer.md) without them. The score itself is unchanged, and is a report.

**The test** is `no_low_score_allows_an_answer_without_members_whose_weight_can_matter` in `crates/learn/src/worth/tests.rs`.

**The cost.** A slow learner at a weight over 0.05 is refused even if it adds little. So that no upgrade stops a running federation, earlier model specs of `mlp` and of Python learners still go by their scores once a handover has run out. For those, [the site measures the loss](earlier_model_spec_trusts_a_low_score.md).
