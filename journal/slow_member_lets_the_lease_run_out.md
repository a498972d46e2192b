# A member that is slow to load let the lease run out

**How it showed.** After an erasure, a site got a version with a new member. If loading that member took longer than the older version's lease had left, predictions got 503 until it was loaded.
No answer was wrong. This was found by reading, and has not been seen with a real learner.

**Cause.** `site/src/serving.rs` combined each version whole, on one thread, and served none of it before then. The erasure had ended the renewals of the older version's lease.

**Fix.** Once versions have waited half a second for their members, a second thread combines the newest one's base alone. That *stopgap* serves only while no whole version has a lease, and under the newest one's.
It is another function, so it has another name: the version's, with every bit inverted. `GET /v1/versions` gives the version's contributions for it. Its risks have the warning `partial_model`, and `min_serving_share` applies.

**Test.** `serving::tests::the_base_serves_under_its_own_name_while_a_member_is_slow_to_load` in `crates/site`.

**Cost.** One more thread, and a second question to the hubs for a version's name that they do not know. Leases, formats and messages are unchanged.

**What remains.** With `--no-base` there is nothing to stand in, and predictions still get 503. Serving whichever members have loaded would give one name many functions, and the older version owes something to an erased patient.
Only a change of the protocol is left, in which sites load a member before a version names it. That was not tried, since the slowest site would then hold up everybody's members.
Keep members small enough to load well within a lease. `without_a_base_a_member_that_is_slow_to_load_costs_no_prediction` is expected to fail.
