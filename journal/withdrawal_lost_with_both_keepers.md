# A withdrawal is missed when both its keepers fail with the ledger

**Open.** A withdrawal is confirmed once two members have saved it, and a recovered ledger follows links while at most one member is away. That assumes that the other keeper is heard,
and still has its copy. If it has lost its disk, it is heard and has nothing. If it joined after the hubs' backup and is down, the ledger does not count it as away.
An erasure then crosses the withdrawn link, and purges a stranger.

It takes the loss of the ledger and of two sites, and every other member must have been unable to save the withdrawal from when it was made until then.

**Test.** `copies::a_withdrawal_stands_while_one_keeper_is_left_out_and_the_other_has_lost_its_disk` in `crates/protocol/tests/leader` is expected to fail. The case of the newcomer was found by reading.

**Why it is not fixed.** To a restored ledger, a site that was restored too looks like one that was down and missed the withdrawal, and a hospital that it never knew looks like none.
A third keeper would only move the limit by one site, and would refuse withdrawals in a federation of three with one down. That was not tried.

**What was tried.** Following no link while a recovery has left any member out: `may_follow_links` also required `!state.lacks_a_member()`. The stranger in the test was then spared, and the simulator passed.
But one absent hospital then kept every linked erasure from being fenced, and took the other holders out of the model, which breaks [promise 20](../docs/promises.md) after every such recovery.
`a_link_that_a_bystander_kept_is_followed_while_its_sender_is_left_out` and `while_two_members_are_away_a_linked_identifier_stops_serving_and_is_not_purged` failed, so it was undone.
By reading, it also leaves the stranger exposed if the absent keeper is a newcomer, or is removed.

**Left to try.** Count a member that comes back empty into a recovery as away. That needs a new fact in the ledger, and does not cover a keeper that went back to a backup.
