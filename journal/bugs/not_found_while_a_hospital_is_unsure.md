# An erasure ended as `not_found` while a hospital could not say whom it had lost

**Who found it.** Our own documents admitted it, and a test even expected it.

**How it showed.** A hospital lost its disk together with the ledger. A request for one of its patients then ended as `not_found`, for good, though its backup had the patient.

**The cause.** The hospital had truthfully vouched for all that it still knew, so nothing waited for it. [We had rejected waiting](../decisions/a-completion-never-changes.md), since no erasure at all would have completed.

**The fix.** Only an erasure that has found nobody [waits](../decisions/what-keeps-an-erasure-open.md). It names the hospital, and goes on once that has restored the patient, written its loss off or been removed.

**What else was weighed.** An erasure that has found the patient elsewhere still completes, and names the hospital in `unsure_sites`. Its outcome is true whatever the backup holds, and a backup that returns is purged before it is used.

**What it costs.** Most of a registry's list is of people whom nobody holds, so all of those stay open and can become overdue until the operator acts.

**The tests.** The last two in `crates/protocol/tests/leader/last_steps.rs`, and the first in `tests/test_addenda.py`.
