# A start under the earlier release became a false loss

**Found by.** An independent test of upgrades.

**How it showed.** A site of d5d8d780 restarted beside upgraded hubs. After its own upgrade and a recovery, it said `records_missing` although it lacked nothing.

**The cause.** The ledger noted [a start](old_machines_witness_hides_lost_records.md) for which that site could get no receipt.

**The fix.** The leader writes the event `Starts` only for a site that can read its receipt.

**The cost, and what is left.** A run under d5d8d780 on another machine is not noticed, as it was not before.

**The test.** `the_keepers_get_no_start_for_which_its_own_site_can_have_no_receipt`.
