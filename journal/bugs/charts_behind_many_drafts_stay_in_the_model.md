# Charts behind many drafts stayed in the model

**Who found it.** An independent test of the rules for drafts, with random families of charts.

**How it showed.** One call opened 600 drafts, each of a patient with charts at six hospitals. For many of them only the linked chart was set aside, though approving would have erased all six.

**The cause.** All the searches of one entry share [one bound](../decisions/bounding-the-search-of-charts.md). A search that found it spent passed for one that had found nobody, and nothing repeated it.

**The fix.** Such a draft is postponed, and the leader writes further entries until each has been judged. An erasure that is not fenced yet waits for that.

**What else was weighed.** Refusing a call with too many drafts would not cover the drafts that an erasure or a recovery opens.

**What it costs.** Those charts leave the model a few entries later than the linked one.

**The test.** `postponed_drafts::the_drafts_that_one_entry_has_no_effort_for_are_judged_by_the_next` in `crates/protocol/tests/leader`.
