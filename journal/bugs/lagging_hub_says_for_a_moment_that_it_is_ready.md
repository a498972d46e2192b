# A lagging hub said for a moment that it was ready

**Found by.** A run of `.ci/run` on dcc4bbc6, on a busy machine. The same test had passed in the two runs before.

**How it showed.** A hub's etcd member was far behind a narrow link. The site rightly counted two voting hubs, and the hub had refused on `/readyz`. Within the next seconds it answered 200 there.
We polled both every 20 ms, and two of four runs showed it: 503 after 1.5 s, 200 from 2.3 to 2.5 s, and then 503 for good. In one of them the site counted three hubs again for 0.4 s.

**Cause.** A member may be two seconds behind before its hub stops voting. That grace also applied to a hub that had already stopped.
The hub first read the ledger from its own stalled member, could not reach the head, and withdrew. Then it read the entries from another member, and reached the head. Its member still had all that the hub had seen two seconds earlier, so the hub voted again.

**Fix.** A hub that is found behind forgets what it had seen before (`ledger/src/etcd/lag.rs`). It votes again only once its member has applied a write that the hub made afterwards.
It also stops answering 200 when it decides to withdraw. It used to wait for the end of that round of upkeep, which could be a second after the other hubs had heard.

**Tests.** `test_a_hub_whose_member_is_far_behind_is_not_ready_and_does_not_count_as_voting` in `tests/test_narrow_link.py` asserts it again.
That shows the bug only by chance, so the rule has its own test, `a_voter_may_lag_briefly_but_a_hub_that_was_behind_must_show_that_it_has_caught_up`.

**Cost.** None that we know of. A healthy member has applied that write by the next round.

**A wrong guess.** We first suspected a late copy of an old status, since a slow call to etcd is sent more than once.
