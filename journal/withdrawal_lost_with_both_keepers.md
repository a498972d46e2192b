# A withdrawal is missed when both its keepers fail with the ledger

**Open.** A withdrawal is confirmed once two members have saved it, and a recovered ledger follows links while at most one member is away. That assumes that the other keeper is heard,
and still has its copy. If it has lost its disk, it is heard and has nothing. If it joined after the hubs' backup and is down, the ledger does not count it as away.
An erasure then crosses the withdrawn link, and purges a stranger.

It takes the loss of the ledger and of two sites, and every other member must have been unable to save the withdrawal from when it was made until then.

**Test.** `copies::a_withdrawal_stands_while_one_keeper_is_left_out_and_the_other_has_lost_its_disk` in `crates/protocol/tests/leader` is expected to fail. The case of the newcomer was found by reading.

**Why it is not fixed.** To a restored ledger, a site that was restored too looks like one that was down and missed the withdrawal, and a hospital that it never knew looks like none.
A third keeper would only move the limit by one site, and would refuse withdrawals in a federation of three with one down. Following no link while anybody is away would close the first case,
but one absent hospital would then keep every linked erasure from being fenced. Neither was tried.
