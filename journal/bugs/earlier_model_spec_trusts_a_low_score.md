# An earlier model spec trusted a low score

**Found by** an outside test of members. [The first fix](score_over_the_own_base_hides_what_members_are_worth.md) left earlier model specs out.

**How it showed.** Sepsis showed in other vital signs at one of four hospitals. While an erasure kept its slow member out, it answered with an AUROC of 83.3 for 97.3.

**The cause.** Its score, which is over its own base, put the member at under a point.

**The fix.** The site [measures the loss](../decisions/a-loss-that-is-measured.md) against the base that it serves, and refuses if that is over a point.

**The test** is [the script](../../tests/known_bugs/fixed/earlier_model_spec_trusts_a_low_score.py). It now gives that hospital the records that it describes, restarts it, and demands that the other hospitals go on answering.

**The cost.** Such a hospital refuses predictions while a slow member is retrained. A site with an earlier model spec predicts up to about 1,000 of its own patients after each large change.
