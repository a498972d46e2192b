# A returning roster stopped the leader while a hub was down

**Found by.** Reading the code that takes back a removed hospital's roster.

**How it showed.** In a test of the rules, the leader aborted when the keepers gave that roster back to a ledger that named vocabulary 1. A lost ledger does so until every hub is up. We did not run it on real processes.

**The cause.** The leader wrote `RosterReturned` without asking whether every hub can read it.

**The fix.** It keeps the parts until the ledger names vocabulary 2. Until then, or if the leader changes first, erasures wait for the removed hospital as under d5d8d780.

**The test.** `a_roster_returns_only_once_every_hub_can_read_that` in `crates/protocol`, which was seen to fail without the fix.
