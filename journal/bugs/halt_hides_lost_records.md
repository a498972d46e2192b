# A disk that was lost in the middle of a recovery was not missed

**How it showed.** A tester of the core found it. The ledger was lost, and one hospital ran `tamsin recover`. While the halt waited for another, the first lost its `data/`.
It later served with none of its 200 records, and `records_missing` was false. An old backup did the same with half of them. A halt lasts until the slowest operator has acted, so the window could be hours.

**Cause.** A site gave back its roster before it vouched, but its sealed checksums only after the halt had ended. In between, the ledger listed the patients as if nothing had been confirmed of them.
An emptied site took its own earlier vouch to mean that the ledger could tell it what it lacked. A backup concluded the same from the site's [endorsement](backup_from_before_a_recovery_stops_erasures.md), which was sent first of all.

**Fix.** A site now gives back its checksums after its roster, and a halted ledger takes them. The endorsement and the vouch come last. So either the ledger has all that the site confirmed, or it has neither of those,
and a site that doubts its disk [says that it may lack anyone](records_lost_with_the_ledger_are_not_missed.md).

**Tests.** `losses::a_disk_that_is_lost_at_any_step_of_a_recovery_is_missed` in `crates/protocol/tests/leader` cuts a recovery short after each call. It failed before the fix.

The simulator had excused any records that a disk lost while the ledger had no note of them, and its sites never doubted their disks. Now a swapped disk is doubted.
Once the ledger has halted, or is sure to, a member must name each patient that it lacks or say that it may lack anyone. The earlier check stands beside that one.
`disks_that_are_lost_around_a_recovery_are_missed` failed at seed 95 before this fix and [the next](left_out_empty_site_names_too_few.md).

**Cost.** A halt now also waits for the checksums: one call for each 50,000 patients, which used to follow it. They counted against the site's daily quota, which [held up the halt](quota_holds_halt.md) until a later fix.
A site that is restarted before its endorsement needs `tamsin recover` again.

A removed hospital [now gives its checksums back too](removed_hospital_does_not_report_lost_records.md).
