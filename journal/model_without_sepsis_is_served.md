# A model that has seen no sepsis is served without a warning

**This is open.**

**How it shows.** A hospital has loaded no septic hour, and serves `mlp` members of its own without a base. Its predictions have no warning, although the model cannot know what sepsis looks like.

**Cause.** A site judges a member only by its risks on the probe, and [leaves it out](suspects-risks.md) if all of them are below 1e-12. A learner whose risks are less extreme passes.

**Why it is open.** A site would have to know whether any member that it serves has seen a septic hour. Contributions do not say so, and adding that was not tried.

**Meanwhile.** Check a model with `tamsin evaluate` on held-out patients before you rely on it.

**Test.** `depleted::a_model_that_has_seen_no_septic_hour_warns_or_refuses` in the federation tests is expected to fail.
