# A link or request at an old site misses a number and is sure

**Found by** an independent test of upgrades.

**How it shows.** 6881317d stored a patient as `412345.0`. While the hubs run this release, a site that still runs d5d8d780 links or erases `412345`. The erasure completes with no unsure hospital, and the records stay.

**The cause.** The ledger takes its second vocabulary to mean that links and requests were searched. That shows only the hubs' release, and it is the asking site that searches.

**The fix.** If a site of the earlier wire format links or erases patients, the leader notes that in the same entry. [Every hospital that may hold rewritten numbers](list_from_before_the_upgrade_misses_a_number_and_is_sure.md) is named from then on, even one that is down.

**The tests.** `crates/protocol/tests/leader/unsearched.rs`, which was not run without the fix. The script that showed the bug needs a running site of d5d8d780, so it is not in the suite. Both its cases now pass.
