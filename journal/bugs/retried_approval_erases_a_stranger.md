# A retried approval erased a stranger

**Who found it.** An independent test of the privacy office's work.

**How it showed.** An approval was carried out but got 503. The command sent it again, and that erased a chart which had once been merged with the approved one by mistake.

**The cause.** Erasing a chart made its other pairs wait under the same draft id, and a repeat was recognised only if nothing waited.

**The fix.** [Every draft has an id that no other draft has had](../decisions/a-draft-keeps-its-id.md). A site that has approved an id answers a repeat by looking the erasures up.

**What else was weighed.** See that page.

**What it costs.** A repeat at another site gets 404.

**The test.** `draft_ids::the_draft_that_an_approval_leaves_has_a_new_id_which_outlives_the_ledger` in `crates/protocol/tests/leader`. `tests/test_draft_decisions.py` has it on real processes.
