# The clock orders two histories of one epoch

**This is open.** A link is restored, and the hubs are then rolled back unnoticed, with a clock that is behind the lost entries. The link is
withdrawn. When a site gives the restoration back, it has the later position and overrules the withdrawal, and an erasure crosses the link. In the
same way a request that returns can follow a link that was made after it, which should have been a draft.

**The cause.** Two histories that nobody has told apart have one epoch, so only the clock orders their positions.

**The test.** `lost_links::a_restoration_from_a_lost_history_whose_clock_was_ahead_does_not_overrule_a_withdrawal` in `crates/protocol` is expected to
fail. The simulator counts these cases as `misordered_withdrawals` and `misordered_erasures`, and still excuses them.

**What was weighed.** None of these was built. A new epoch at each cold start with an unheard site narrows the case, but both histories can count to
the same number. The sites' clocks can be wrong too. Never letting a returned restoration overrule a withdrawal of its own epoch would undo every
restoration at every recovery. A real fix has each restoration name the withdrawals that it had seen, and each request the history of the links that
it may follow. The first needs a larger receipt, and the second changes what certificates hash.
