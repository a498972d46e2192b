# The upgrade took a chart out of its draft and completed the erasure

**Who found it.** An outside test of persons, on release 0718e156.

**How it showed.** Under 58204880 a chart waited behind the draft of a number that the patient had lost. After the upgrade to 0718e156 it was back in the model, and the erasure was complete.

**The cause.** What a draft erases was worked out afresh, by rules that cross no number. The leader mended that afterwards, and only for a feed's links.

**The fix.** The state notes whatever a change of rules takes out of a draft. In the entry that names the fourth vocabulary, each such chart gets a draft of its own, unless somebody has decided it since. That covers folders which the faulty upgrade has passed through: their completion stands, and their status names the new draft. The leader's later pass is gone.

**The test.** `tests/test_earlier_drafts.py`, on folders that the two releases wrote.

**What it costs.** That one entry reads every earlier erasure that has links.
