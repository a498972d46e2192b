# A successor refuses a deposit that is sent again

**Found by.** [A run of 400 hospitals](../measurements/where-the-storms-stand.md#what-stands-in-the-way), in which the leader lost power during a storm.

**How it showed.** The storm took 6.0 s, and 7.3 s in a second run, against 2 s without the fault. About 2 s of each passed while the 202 waited for the asker's audit trail.

**The cause.** A site's deposits form a chain, and the ledger took one only if it followed the last. The dead leader had written the list's deposit, but its reply was still waiting for the keepers.
The site sends every unanswered call to the next leader, and this one no longer followed the last deposit, because it *was* the last. The recorded refusal has the length of that very reason.

The asker then found that the ledger lacked nothing, so it had no deposit left to make. But only the reply to a deposit says that the keepers have saved it. So it sent a mark, for which it first had to read ten pages of its trail.

The second run inherited the damage. A site takes a refused large piece for a sign of a narrow link, so the next storm's deposit began with a small piece. That was refused in the same way, sent a third time, and then followed by the whole batch.

**The fix.** The state keeps a name of each site's last deposit, which covers its place in the chain, its prefix and the keyed hash with which its piece begins. A leader answers the same deposit as if it had just written it, once the keepers have saved it.

Trusting the answer to the asker's question would have been shorter. But that answer waits for no keeper, so a 202 could have rested on a deposit that a lost ledger takes with it.

**The tests.** `deposits::a_successor_answers_a_deposit_that_its_predecessor_has_written` and `any_other_deposit_that_does_not_follow_the_last_is_refused` in `hub-rules/tests/leader`.

**The cost.** A hub's saved state has 33 more bytes for each site.

**What is left.** In the second run, the successor's second write took 2.0 s, because a call to etcd had no answer. This fix does not touch that.
