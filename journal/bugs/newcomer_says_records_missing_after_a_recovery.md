# A newcomer said `records_missing` after a recovery, though it lacked nothing

**Who found it.** The fault test `the_model_and_the_membership_survive_a_recovery`, which failed once at a load of about 150. An earlier fix for emptied keepers had brought the bug in.

**How it showed.** A fifth hospital joined, took loads, and the ledger was lost a second and a half later. After the recovery its status said `records_missing` until the test gave up.

**The cause.** A keeper is told that its disk is whole only once it has fetched all the copies. The newcomer was a spare, and spares get long pages up to two seconds late. So it met the recovery with a disk that nobody had vouched for. We read this from the run's times and the code, and did not repeat the run.

**The fix.** A keeper that has yet to catch up is never treated as a spare.

**What else was weighed.** A newcomer has lost no copies, so it could be told at once. But the ledger cannot tell a first session from that of a newcomer whose disk was emptied a moment after its first.

**What it costs.** A keeper that connects during a storm takes its share of the leader's link at once. A ledger that is lost within the newcomer's first round trips still gives this false alarm.

**The test.** `a_keeper_that_has_yet_to_catch_up_is_not_kept_waiting_as_a_spare` in `crates/protocol/tests/leader/keepers.rs`.
