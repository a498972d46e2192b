# A member that is slow to load let the lease run out

**How it showed.** After an erasure, a site got a version with a new member. If loading that member took longer than the older version's lease had left, predictions got 503 until it was loaded.
No answer was wrong. This was found by reading, and has not been seen with a real learner.

**Cause.** `site/src/serving.rs` combined each version whole, on one thread, and served none of it before then. The erasure had ended the renewals of the older version's lease.

**Fix.** Once versions have waited half a second for their members, a second thread combines the newest one's base alone. That *stopgap* serves only while no whole version has a lease, and under the newest one's.
It is another function, so it has another name: the version's, with every bit inverted. `GET /v1/versions` gives the version's contributions for it. Its risks have the warning `partial_model`, and `min_serving_share` applies.

**Without a base,** the stopgap is those of the new version's members that the site has loaded already, since the older version has them too. The others are left out unread, so `partial_model` and `min_serving_share` apply as for any missing member.
Which members those are depends on timing, and one name must mean one function. So the last 8 bytes of the name are a hash of the version and of the members that are served. The first 24 are the version's, inverted, and lead to its contributions.

**Tests.** `the_base_serves_under_its_own_name_while_a_member_is_slow_to_load` and `without_a_base_a_member_that_is_slow_to_load_costs_no_prediction` in `crates/site/src/serving.rs`,
and `a_stopgaps_name_leads_to_its_version_and_a_mistyped_name_to_none` in `crates/protocol/src/state/versions.rs`.

**Cost.** One more thread, and a hub searches twice for a name that it does not know. Leases and formats are unchanged.

**What has no fix.** With `--no-base`, erasures can touch every member that a site has loaded, or so many that less than `min_serving_share` is left. Nothing clean is then there to answer from, and predictions get 503 until the new members have loaded.
Any other answer would come from a member that saw an erased patient. A base avoids that.
