# An approval that was cut could be cancelled after it had erased

**Found by.** An outside test of the leader's budgets, before they were released.

**How it showed.** One hospital approved a link's draft of 24 persons with 60 ids each, while another cancelled it. The cancellation got 200, and the approval 409 with "nothing was done". Yet two of the persons were erased.

**The cause.** The leader cut an approval into steps like any list, and the rest of the draft could be cancelled between them. Before steps had budgets, that took 50,000 identifiers, and now it took some hundreds.

**The fix.** The leader never cuts a call before an order that approves a link.

**The test.** [Its script](../../tests/known_bugs/fixed/cut_approval_is_refused_after_it_has_erased.py) failed before the fix, and passes with it.

**What it costs.** Only the site's limit of 50,000 identifiers a call now bounds such a step, so an approval of hundreds of very widely linked persons can hold the leader up. An approval that is longer than one call is still sent in parts.

**Since then.** This was the third bug of cut lists. Approvals are cut again, but [their first step decides](../decisions/cutting-a-request-into-steps.md), so neither cost remains. The leader's tests are in `cut_approvals.rs`.
