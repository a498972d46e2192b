# A successor that was restored by the runbook stored an erased stay

**Found by** an independent test of the operator's tools.

**How it showed.** The successor had its predecessor's secret. After a backup and a restore with the runbook's commands it started without a warning, and the next load stored the erased stay.

**The cause.** The backup of the keys left out every subfolder, `former-secrets/` too, and a missing folder was read as no secrets.

**The fix.** The runbook packs that folder. A successor that lacks a secret all the same [takes no records](successor_stores_erased_stay.md).

**The cost, and what is left.** Backups of the keys that were made before need the folder added.

**The test.** `test_a_successor_takes_records_only_once_it_can_keep_the_stay_out` shows the refusal. The runbook's change was checked only by the finder's script.
