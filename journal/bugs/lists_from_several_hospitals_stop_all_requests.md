# Lists from several hospitals stop all requests

**Found by.** An outside test of large loads and floods.

**How it showed.** Six hospitals each sent two lists of 50,000 at once, and sent them again after each 503. For as long as they went on, hardly any list or single request was accepted anywhere. One after another, the same lists each took seconds.

**The cause.** A site gave a call up after 8 s, but did not tell the leader, which carried it out for nobody. Each new try joined the end of the queue, so it too had been given up when its turn came.
Behind that lay a second cause. The leader wrote lists faster than the keepers saved them, and every acknowledgement waits for all earlier copies.

**The fix.** [Hospitals take turns, and short calls go between long ones](../decisions/the-leaders-turns-and-budgets.md). The leader drops a list that its site has given up, and refuses one at once if 16 are waiting. Long work waits while the keepers are behind.

**The tests.** `crates/hub-rules/tests/leader/turns.rs` has one for each of those rules. The finder's script passed on a very busy machine: all twelve lists got their 202 within 24 s, and none was refused. The leader answered single erasures within 3.5 s meanwhile.

**The cost.** A second list waits until the keepers have most of the first, or have been silent for 4 s. There is one new message, `GiveUp`.
