# A switch was carried out when sites were no longer ready

**Found by.** A reading of the guide to changing the model, which admitted it.

**How it showed.** Days can pass between the proposal of a switch and its last approval. A site that had died or lost its members meanwhile then served a model that it had not trained.

**Cause.** Only the proposer's site checked readiness.

**Fix.** The site that gives the last approval checks it too, and answers 503 until every site is ready. `force` overrides that.

**What else was weighed.** Noting in the proposal that it was forced would spare the approver the flag, but changes a signed format. Checking every approval would hold up approvals that carry nothing out.

**Cost.** A forced switch needs `tamsin approve --force`. Two approvals that are given at the same moment could each take itself for the last but one, so [every approval now checks](two_approvals_at_once_switch_to_a_model_that_is_not_ready.md).

**Test.** `the_last_approval_of_a_switch_waits_until_every_site_is_ready_again`.
