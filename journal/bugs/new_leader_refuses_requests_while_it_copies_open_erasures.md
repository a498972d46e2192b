# A new leader refuses requests while it copies open erasures

**Found by.** An outside test of large loads and floods.

**How it showed.** With 500,000 erasures waiting for a hospital that was away, the leader of three hubs was killed. Another took over at once, but requests got 503 for about ten seconds. The refusals said that too few keepers were saving, although they were.

**The cause.** [Every leader begins an era](../decisions/every-leader-begins-an-era.md), which gives the keepers a new account of every open erasure. The keepers save the history in order, so a new request's copy lay behind all of those.

**The fix.** An era now *restates* the open erasures in batches of 65,536, the newest first (`state/src/across/recovery/restating.rs`). The leader writes `Restate` for the next batch once a quorum has begun to save the last.
A reply goes out after the first batch if it has only statuses of erasures without links, and each was accepted after everything that the first batch lacks. Any other reply still waits for the last batch, since the new accounts are what overrules a completion that nobody was told of.
[A keeper is not sent the pseudonyms again](../decisions/each-pseudonym-once.md), so the accounts take about 2 bytes each on the link, where they took 17.

| option | why it was or was not chosen |
|---|---|
| One mark that says that the era stands by everything open. | It would cost nothing. But an account does not say at which entry it was given, so a recovery could not tell which accounts of the last era the mark covers. |
| A list of its own for the era's accounts. | A keeper's bookmark would need a fourth count, and bookmarks are stored at every site and in the ledger. |
| Batches, the oldest first. | A request that reaches the new leader just before its era begins is the newest open erasure, and would wait for the last batch. |
| **Batches, the newest first.** | Chosen. A storm that was under way is in the first batch too. |

Reading the first version found three gaps. An erasure that completes before its batch gets no account there, so the other replies also wait for the completions up to the last batch.
And what was saved in one era must not release a reply under the next era's rule of which erasures are new. Lastly, the next batch waited until the keepers had nearly caught up, which steady storms could have put off for ever.

**The test.** `streaming::a_new_leader_takes_requests_before_it_has_restated_all_that_is_open_but_tells_nothing_of_the_rest` in `hub-rules/tests/leader` looks at the keepers' disks at the moment of each reply.
A batch is as long as the leader's budget for a step, so the simulator's tight scenarios have batches of four. We also ran 1,600 seeds once with batches of one, and they kept every promise through 1,796 recoveries.

With 500,000 open erasures on real processes, the first request was accepted 1.1 s after the leader's death, against 7.8 s at dbdcff31. That is one run of each, on a busy machine.

**Questions about older erasures** at first waited for all the batches, and got 503 if that took over five seconds. A reply that is held back with the statuses of up to 200 erasures, none of which has links, now has those restated in the next entry (`RestateAhead`).
It then waits for two batches at most. `streaming::a_new_leader_restates_an_old_erasure_as_soon_as_somebody_asks_about_it` shows that.

**The cost.** The ledger has two new events, of the fourth vocabulary. While more than one batch is open, lists, pages and erasures with links still wait for all of them after a change of leader, since they tell of erasures that they do not name.
