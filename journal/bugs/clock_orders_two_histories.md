# The clock ordered two histories of one epoch

**How it showed.** A link was restored, and the hubs were then rolled back unnoticed, with a clock that was behind the lost entries. The link was
withdrawn. When a site gave the restoration back, it had the later position and overruled the withdrawal, and an erasure crossed the link. In the
same way a request that returned could follow a link that was made after it.

**The cause.** Two histories that nobody has told apart have one epoch, so only the clock orders their positions.

**The fix.** A ledger that has heard every hospital since it started has been shown any loss. So a position can mislead only if it was given *in doubt*: while a hospital was unheard or left out,
or after one was removed unheard. The ledger notes that with each word that it writes in doubt (`remark.rs`), and the remark goes wherever the word goes, into receipts and sealed copies. Two rules then need no clock:

- A withdrawal or a cancellation that was said in doubt is overruled only by a restoration whose ledger had it. Each restoration notes how many it had seen, which counts for no earlier word.
- A link that was made in doubt is followed only by a request that the ledger took from a client, if it had the link before its next cold start. Entries are lost only across a cold start, so such a link is the older.
  Those that the request took with it come back by their own receipts. A request that is held back notes the order instead.

Where the positions say that a link is to be followed and these rules do not, the link is a draft.

An earlier, narrower fix stays (`state/retractions.rs`). If the hubs have not restarted since the withdrawal, they know that it is the later word, and the link stays withdrawn with no draft. It now applies in every kind of doubt, and not only while a member is unheard.

**The tests.** `lost_links::a_withdrawal_outlasts_a_restoration_whose_clock_was_ahead_if_the_hubs_restart_between_them` and the four after it, in `crates/protocol`.
The simulator no longer excuses any erasure across a link in the wrong order. It allows a draft in the two cases above instead, and `unseen_rollbacks_with_wrong_clocks_erase_no_stranger` strikes there.
That found a fault in the first version, which noted only when a list was first said in doubt: a request that was held back lost its link when an older copy of the list returned. Each word is now noted.

**What it cost.** Some links that would rightly have been followed after a second fault now need an approval: one that was made in doubt, lost, and given back after its request and a further cold start; or whose request was lost before it had crossed or noted the order; or one that was restored while a withdrawal from a time of doubt was lost, [if a cold start precedes its return](older_withdrawal_undoes_a_restoration.md).
[A second reader](../reviews/second-attack-on-links.md) narrowed these.
Restoring a contested link again settles it. After 256 withdrawals in doubt, a pair is only ever a draft. A word that is written in doubt takes up to twice the room in the ledger and in copies. A hospital that is removed unheard leaves the ledger in doubt for good.
The ledger has a new event and receipts a new subject, and snapshots and messages have new formats. Words that earlier releases wrote have no remarks, and are ordered as they were.

**What it assumes.** A hospital that is heard shows the lost entries that it has seen. If all that saw them have lost their disks as well, nothing is in doubt, and a copy that turns up later is ordered by epoch and clock as before.

**What was weighed.** A new epoch at each cold start fails because both histories can count to the same number. Letting the withdrawal prevail wherever the order is unknown would lose confirmed links with every clock right.
