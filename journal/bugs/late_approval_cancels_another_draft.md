# A late approval cancelled another draft

**Who found it.** The simulator, with seed 200001526.

**How it showed.** An approval of a number's draft arrived after another request had erased that number. It cancelled the drafts of the other charts with the number, which were open by then. Those cancellations did not name their drafts, so after a recovery another draft got one of their ids. We did not show this on real processes.

**The cause.** Approving a number parts from it the charts that have had their own drafts. That was done even if the approval erased nothing.

**The fix.** It is done only by the approval that erases the number.

**The test.** The last of `draft_ids` in `crates/protocol/tests/leader`. It was not run without the fix, but the seed failed before and passed after.
