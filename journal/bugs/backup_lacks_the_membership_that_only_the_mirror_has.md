# A backup lacked the membership that only the mirror had

**Found by.** An outside test of the operator's tools.

**How it showed.** Every node lost its `data/`. The sites started from their mirrors, were backed up with exit 0, and were restored on new machines. A hospital that had been removed was then online and predicted, and one that had joined was unknown.

**The cause.** A site that starts on an emptied `data/` sets its mirror's recovery log aside, as an added log in the mirror, until a ledger has it all again. The backup took the added logs of `data/`, and not those of the mirror.

**The fix.** It takes both. Reading that code showed a second fault: a log that differed from the site's own was saved under a fixed name, and replaced any added log that an earlier restore had left under it. It now gets a free name.

**A bug that the fix bred.** An outside test made one block of the mirror's added log unreadable, and every backup then failed. The site reads such a block as zeros, so the backup now does that for the added logs of both disks. [Its script](../../tests/known_bugs/fixed/bad_block_in_the_mirror_stops_every_backup.py) shows it.

**The test.** `added_logs_of_both_disks_are_kept` in `crates/backup/src/live.rs`.

**What it costs.** Nothing.
