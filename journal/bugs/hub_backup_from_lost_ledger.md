# An old hub backup beat the recovered ledger

**How it showed.** The check of the promises restored two hubs from copies, one of them made before a recovery. That archive was the
longest, so the sound hub cut its own, and every site stopped until the next recovery.

**Cause.** A ledger that was lost and recovered starts short again, and founding compared only lengths.

**Fix.** Before a founding each hub reads its archive for the last `Halt`, and reports that epoch. The longest archive of the highest epoch
wins. If any archive is too damaged to be read through, lengths alone decide, since it must not lose to a part of itself.

**Test.** `progress::a_long_archive_from_before_a_recovery_loses_to_a_short_one_from_after_it`.

**Cost.** A founding reads every archive once more. A hub's status in etcd has a new field. Two histories of one epoch are still compared by
length, and the sites then show the loss.
