# An old mirror passed for current

**How it showed.** A tester of the core found it. The ledger and a site's `data/` were lost, and the site's mirror came back from a snapshot. The site served with 100 of its 200 records, and `records_missing` was false.

**Cause.** A site with records and no saved head took them for those of a current mirror, and did not doubt its disk. But a mirror has no stamp and no witness, so nothing shows that it is current.

**Fix.** That exception is deleted. A site that has lost `data/` [says that it may lack anyone](records_lost_with_the_ledger_are_not_missed.md) if it meets a recovery, whatever its mirror has.

**Test.** `losses::a_mirror_that_meets_a_recovery_is_not_taken_for_current` in `crates/protocol/tests/leader`, which failed before the fix.

**Cost.** A site whose mirror is whole raises the flag too, if it loses `data/` together with the ledger. It keeps its records and serves, and an operator writes the loss off. If the ledger is whole, nothing changes.
