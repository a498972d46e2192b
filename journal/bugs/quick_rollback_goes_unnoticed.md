# Hubs that were rolled back within four seconds forgot a request

**How it showed.** One of three hubs was paused. The other two acknowledged a request, were killed, rolled back in place and started again, and the first was resumed, all within a second.
It took the lead with no cold start. A hospital then served the patient, and answered 404 for the request. The other two hubs knew that they were not intact, but nobody asked them.

**Cause.** A hub that runs on doubts the ledger only if it is warned, or was out of touch for four seconds. Nobody is warned when all the hubs answer, and only five hubs, with one of them silent, saw to it that so long passed.

**Fix.** A member that finds no quorum waits four seconds before it starts (`ledger/src/etcd/member/rollback.rs`). It does not if every other hub answers and has just started too, since they will all start cold.
The wait ends early if the others make a quorum. It does not depend on the witness: a follower's member can have acknowledged an entry that its archive never had.

**Test.** `hub_disks::a_hub_doubts_a_quorum_that_returns_at_once_and_cannot_vouch_for_itself`.

**Cost.** A lost quorum returns four seconds later, unless all the hubs restart together. With five hubs that is always a cold start, so with a hospital down no new erasure completes until it is back.
What the hubs tell each other without a quorum has a new field, so they must be upgraded together.
