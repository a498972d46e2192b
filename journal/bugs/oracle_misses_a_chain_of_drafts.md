# The simulator's oracle did not follow a chain of drafts

**Who found it.** The simulator's seed 19854, after new messages had sent it down another path.

**How it showed.** One erasure was still open long after the faults. Its draft named an identifier that nobody held. That was also in the draft of a second erasure, whose other draft would erase a hospital's records.

**The cause.** The ledger was right to wait, since it [follows such a chain to its end](match_erased_by_name_hides_the_chart_beyond_it.md). The oracle's model of links looked only at the first draft, so no simulated officer ever decided.

**The fix.** The model follows the chain too. It now also fails a run in which such an erasure is purged or complete too early. Every erasure must still complete once the officers have decided.

**The test.** That seed failed before the change, and passes after it.
