# A hub's backup from a lost history outranked a whole site

**How it showed.** A tester of the latest fixes had a site and the ledger lose their disks, recovered, and sent the records again. Then the hub was restored from a backup that was older than that loss.
The site named all its patients as missing though it lacked nothing. When it was restored from a backup of the same day too, the flag went off with 100 of its 180 records.

**Cause, fix, tests and cost** are those of [the old mirror](old_mirror_from_lost_history.md), with the old checksum on the ledger's side. The site's newer checksum had the lower revision, so the site never gave it back.
It now has the higher one, which `losses::a_resend_after_a_joint_loss_*` checks in both directions.
