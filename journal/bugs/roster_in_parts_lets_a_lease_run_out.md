# A roster that came in parts let a lease run out

**Found by.** The makers of [an unreleased version](bugs-of-the-unreleased-version.md), from whose commit 448a45db the fix and the test are taken.

**How it showed.** A site that waited for its turn for the next part of its roster got no renewal, and could refuse predictions.

**The cause.** A site that was not yet welcomed was renewed only while a part was under way, or while some site waited for its first.

**The fix.** It is renewed whenever a grant would cover as much (`protocol/src/hub/leader/next_entry.rs`).

**The cost.** None.

**The test.** `a_new_leader_sends_rosters_one_part_a_write_and_renews_every_lease_meanwhile`.
