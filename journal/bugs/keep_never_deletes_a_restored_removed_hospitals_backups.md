# `--keep` never deleted the backups of a removed hospital that had been restored

**Found by.** An outside test of the new checks of backups.

**How it showed.** Every `tamsin backup --keep 1` exited with 1, although nothing was missing. Backups with erased patients piled up.

**The cause.** We bred it with the rule that a backup which may lack records replaces none. That rule waits for a stamp, which a restored site makes only once the hubs have vouched for it. They never do so for a removed hospital.

**The fix.** A removed site saves its list of losses at each welcome, even if the list is empty. No backup has that file, so it shows that this disk has been set against the ledger. Such a site takes no loads, so that is enough.
To stamp its folder would have been shorter. But if the ledger lost the removal, the site would then pass for a keeper that has forgotten nothing.

**The test.** `test_a_removed_hospital_that_was_restored_deletes_its_old_backups` in `tests/test_backup_faults.py`, which failed before the fix.

**The cost.** One small write at each welcome of a removed site.
