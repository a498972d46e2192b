# A withdrawal was missed when both its keepers failed with the ledger

**How it showed.** Two members saved a withdrawal, and it was confirmed. The ledger was lost. One of the two was left out of the recovery, and the other had lost its disk. An erasure then crossed the link, and purged a stranger.

**The cause.** A recovered ledger follows links while at most one member is away, and that assumed that the other keeper still had its copy. To the ledger, a site that went back to a backup looks like one that was down and missed the withdrawal.
Nor does it count a newcomer as away whose admission it has lost.

**The fix.** A withdrawal, or the cancellation of a link's draft, is confirmed only once three members have saved it, or all of them if there are fewer (`Confirmed::other_keepers`).
Whatever befalls the ledger and two hospitals, a third then has it. Links are still followed while one member is away, and still held back while two are.

**The test.** `copies::a_withdrawal_stands_while_one_keeper_is_left_out_and_another_has_lost_its_disk` in `crates/protocol/tests/leader`.

**What it cost** is availability. While fewer than three hospitals are running, a withdrawal gets 503, so in a federation of three one that is down is enough. It takes effect all the same, and is confirmed when it is sent again later.
A withdrawal that an earlier release confirmed is copied to every member as each connects, as it always was.

**What failed.** Following no link while a recovery has left any member out. One absent hospital then kept every linked erasure from being fenced, and took the other holders out of the model, so that was undone.
Counting a member that comes back empty as away would not have covered one that went back to a backup.

**The limit.** The ledger and all three keepers can still fail together. That is [so for any number](../reviews/limits-without-a-fix.md#every-copy-is-lost-at-once).
