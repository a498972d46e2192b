# An approval and a cancellation both succeeded

**Who found it.** An independent test of leads from a review of the design.

**How it showed.** One officer approved a draft. Another then cancelled it with success, which released a former chart that nobody had seen.

**The cause.** The id had passed to the next draft of the same chart, and a cancellation ignored `review`.

**The fix.** [Every draft has an id that no other draft has had](../decisions/a-draft-keeps-its-id.md). A cancellation takes `review` by every route and in `tamsin drafts cancel`.

**What else was weighed.** A recorded history once had both succeed at two sites within 10 ms. This cause would explain it, but that history was not run again.

**What it costs.** A cancellation with an outdated `review` gets 409.

**The test.** `test_no_second_decision_reaches_the_draft_that_an_approval_leaves` in `tests/test_draft_decisions.py`.
