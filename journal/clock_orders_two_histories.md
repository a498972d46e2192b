# The clock orders two histories of one epoch

**This is narrowed, and still open.** A link is restored, and the hubs are then rolled back unnoticed, with a clock that is behind the lost entries. The link is
withdrawn. When a site gave the restoration back, it had the later position and overruled the withdrawal, and an erasure crossed the link. In the
same way a request that returns can follow a link that was made after it, which should have been a draft.

**The cause.** Two histories that nobody has told apart have one epoch, so only the clock orders their positions.

**What is fixed.** A ledger loses entries only across a cold start, so what it has written since its last one is later than anything that a site can give back. While
a member is unheard, the state remembers the withdrawals and cancellations of that time (`state/retractions.rs`). If a restoration returns that would overrule one, the leader
first writes that word again, at a position past the restoration. Every later recovery then finds the two in the right order.
The tests are `lost_links::a_restoration_from_a_lost_history_whose_clock_was_ahead_does_not_overrule_a_withdrawal` and the two after it, in `crates/protocol`.

**What it cost.** Snapshots have one more field. It holds one word for each link that is withdrawn while a member is unheard, until all are heard or the hubs restart.
If [one hub's disk goes back unseen](../docs/ledger.md#when-a-disk-goes-back-in-time) in that time and no survey follows, such a withdrawal can prevail over a restoration that truly came later.

**What is left.** A request that returns can still follow a later link. A restoration can still win if the hubs start cold again, or lose the ledger again, between the
withdrawal and the restoration's return. `lost_links::a_withdrawal_outlasts_a_restoration_whose_clock_was_ahead_if_the_hubs_restart_between_them` shows that, and is expected to
fail. The simulator no longer excuses the case that is fixed. It counts the others as `misordered_withdrawals` and `misordered_erasures`, and still excuses them.

**What was weighed.** None of these was built.

- *Remembering withdrawals across cold starts.* The ledger may then come from a backup that has the withdrawal, and the restoration may truly have followed it. That would lose
  a confirmed link with every clock right.
- *A new epoch at each cold start with an unheard site.* Both histories can count to the same number.
- *Never letting a returned restoration overrule a withdrawal of its own epoch.* That would undo every restoration at every recovery.
- *Having each restoration name the withdrawals that it had seen,* and each request the history of the links that it may follow. The first needs a larger receipt, and
  a restoration would no longer overrule a withdrawal that the ledger had lost. The second changes what certificates hash.
