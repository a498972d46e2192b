# A repeat that needed an approval reopened a cancelled draft

**Who found it.** An outside test of the fix for [repeated requests](fetching_a_certificate_takes_a_cleared_stranger_out_of_the_model_again.md).

**How it showed.** Where a hospital demands a second person, a request that was repeated under the same case opened a stranger's cancelled draft again.

**The cause.** Only a request that went straight to the ledger told the hubs its case. An approved list did not.

**The fix.** Both mark their orders in one way.

**The test.** `test_a_repeat_that_needs_an_approval_opens_no_cancelled_draft` in `tests/test_strangers.py`.

**What was left.** If the stranger's chart came later, the first repeat at another hospital still opened his draft. That has [a page of its own](repeat_elsewhere_reopens_a_later_charts_draft.md).
