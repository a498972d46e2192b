# A new leader without keepers withheld old certificates

**Found by.** A reading of [our own fix](one_refused_request_withholds_old_certificates.md), which a script then confirmed.

**How it showed.** Two of three hospitals were down, and the leading hub changed. The certificate of an erasure that every keeper had saved got 503, and `/v1/network` counted one that none had saved.

**The cause.** How far a quorum had saved the ledger was only in the leader's memory.

**The fix.** The leader writes that in the ledger, as the event `Saved`, and its successor begins from there. A count waits up to two seconds for the keepers to reach a new leader, so that it does not go back.

**What else was weighed.** Holding each reply until that event is written would add a write to every erasure's wait. We first wrote the event only in place of a heartbeat, and an existing test showed that a completion was then counted as open.

**The cost.** An idle leader writes one more small entry after each completion or link. We have not measured that. If it dies just before that write and the keepers are down, that erasure gets 503 and counts as open until they are back.

**What is left.** That refusal is an open bug. So is a wider one: no `Saved` is written until all hubs have been up together on this release, since an earlier one cannot read it. Until then a new leader without keepers refuses even old certificates.
Both have an expected failure in `saved_before`. A script could show them only by chance or with an earlier release, since a new federation does not begin without all its hubs.

**The tests.** `saved_before` in `crates/protocol`, which were seen to fail without the fix.
[A script](../../tests/known_bugs/fixed/new_leader_without_keepers_withholds_old_certificates.py) checks the fix on real processes.
