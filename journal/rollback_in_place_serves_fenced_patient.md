# Hubs that were rolled back in place can serve a fenced patient

**This is open.**

**How it shows.** An erasure is fenced. The hubs' disks then go back to a snapshot, in place, while every site that saw the erasure is down. The other sites serve
a version that saw the patient, until one of those is back. They also store the patient's records again if those are sent, and do not know the drafts that the lost entries had.
Nothing [completes](complete_after_hub_snapshot.md), and the request gets 503 rather than 404.

**Cause.** Every byte that the running nodes can see is the same as after a plain restart with those hospitals down.

**What was tried.** The only rule that tells the two apart is to hear every member after every cold start, as [a copy does](restored_hub_serves_fenced_patient.md). Then one
hospital that stays down after a power cut stops every prediction at all the others, until an operator leaves it out, and that in turn stops every erasure. We kept the
predictions. An operator who knows of the snapshot can make it a known copy, by deleting `data/stamp` and `data/ledger/etcd/`.

**Test.** `doubts::a_hub_that_was_rolled_back_in_place_serves_no_fenced_patient` in `crates/protocol/tests/leader` is expected to fail.
