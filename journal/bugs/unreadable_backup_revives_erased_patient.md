# An erased patient of a backup came back into the model

**How it showed.** A site was restored from a backup that had a patient whose erasure was complete. Before it reached a hub, its scrub met a passing read error on
that patient's records. The site caught up without purging them, and trained on them again once they could be read.

**Cause.** Of the patients long gone, a site erases only those whom its disk says it holds, and unreadable records are not held. That was safe while such records were
wiped as damage. [Keeping them](passing_read_error_destroys_records.md) made it wrong.

**Fix.** The engine is told of all the other patients long gone as well. If it has a frame of one, in whatever condition, it now erases them with the batch that follows.

**Test.** `tests::unreadable::an_erased_patient_of_a_backup_is_purged_although_unreadable_when_the_site_catches_up` in `crates/unlearn`, and the simulator's
`passing_read_errors_hide_no_erased_patient_of_a_backup`, whose seed 12 fails without the fix. The simulator had never mixed read errors with restored disks.

**Cost.** One lookup in memory for each erased patient at each welcome. No format changed.
