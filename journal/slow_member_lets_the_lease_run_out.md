# A member that is slow to load lets the lease run out

**This is open.**

**How it shows.** After an erasure, a site gets a version with a new member. If loading that member takes longer than the older version's lease has left, predictions get 503 until it is loaded.
No answer is wrong, and the fence does not wait. This was found by reading, and has not been seen with a real learner.

**Cause.** `site/src/serving.rs` combines each version whole, on one thread, and serves none of it before then. The erasure has ended the renewals of the older version's lease.

**Why it is open.** A site could serve the base and the members that it has, and add the new one later. But one version would then give two risks at one hospital.
The other way is to have sites load a member before a version names it, which is a change of the protocol. Neither was tried.

**Meanwhile.** Keep members small enough to load well within a lease. A new federation can have a longer `--lease`.

**Test.** `serving::tests::a_member_that_is_slow_to_load_costs_no_prediction` in `crates/site` is expected to fail.
