# At the end of a recovery, a linked identifier passed for a stranger

**How it showed.** `tamsin-lab chaos --hubs 3 --duration 3m --seed 770105` at aabbf5c broke `whole-person` twice and `late-link` three times. All five were within three seconds, as the hubs began to answer again
after `wipe-ledger`. A link had been confirmed just before a request, or had raced it. The request was `accepted`, and its status named the link under `drafts`.
A repeated load of the linked identifier was then answered `unchanged`, where `suppressed` was due. No row was stored.

**The cause.** An erasure [does not follow its links](../../docs/guarantees.md#if-the-ledger-is-lost) while two members are in doubt, and after a recovery the leader follows them a few thousand at a time.
Meanwhile the other end was treated as anybody else, and the link as a late one. The tests below show that.

The run's record is gone, so we cannot say which of the two waits it met. It was not the `--without site-40`: that hospital had been removed, and does not count.
But a [repeated `tamsin recover`](recovery_takes_every_history_back.md) could make a site hang up between its vouch and the reply. It then showed its lost head again, and was in doubt after the halt had ended.

**The fix.** The ledger says nothing of an identifier that an erasure is yet to reach (`state/held_back.rs`). Its loads get 503, since `suppressed` would drop a stranger's records if the link turns out to be withdrawn.
So do a lookup of its erasure, and a link or a withdrawal that names it and no erased identifier. The link is not shown as a draft, so nobody can cancel it. Every load now names its patients to the leader first (`Call::CheckLoad`),
and other loads of the same site go on.

**The tests.** `held_back.rs` in `protocol/tests/leader`. The expected failure had demanded an erasure for the other end, which would purge a stranger if the link was withdrawn; it now demands the refusals.
The simulator had demanded a draft for every link with one erased end. For a link that its own model says the erasure must cross, it now also takes an erasure that is not fenced together with a refused other end.

**The cost.** While the wait lasts, a load, a preview or a lookup that names one such identifier gets 503 as a whole, and so does the cancellation of a list with one. Asking to erase it by name still works.
A hub learns the pseudonyms of a load that changes nothing. The wire has a new format.

**What we did not do.** Refusing the request itself would have left the identifier that was asked for serving.
