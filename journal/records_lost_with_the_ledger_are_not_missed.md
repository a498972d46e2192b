# Records that are lost together with the ledger are not missed

**This is fixed for a site that comes back empty, and open for one that comes back from a backup.**

**How it showed.** A site and the ledger both lost their disks. After the recovery the site served with no records, and `records_missing` was false.

**Cause.** Only the site and the ledger knew what it had confirmed.

**Fix.** A site with no head and no records notes a loss of unknown extent, if the ledger that it meets is being recovered, or was recovered without it and lists nobody at it.
`records_missing` is then true, and `tamsin missing` lists everyone whom it is asked about, until an operator writes off all.

**Test.** `recovery::a_site_that_lost_its_disk_together_with_the_ledger_says_so`. The outcome of its erasures survives too: `recovery::an_outcome_outlives_*`.

**Cost.** No resend clears that flag, since nobody knows what would be all. A hospital that has never run raises it too, if a ledger that was recovered is unsure of its roster. The recovery log has a new kind of note.

**What is open.** A site that comes back from a backup looks like one that was merely down. So does an empty one that the hubs welcomed before any other site had shown the loss.
The others could keep a sealed copy of every confirmation, but then each hospital would store every other's loads. `recovery::a_site_that_went_back_to_a_backup_*` is expected to fail.

Only the site notes the loss, so it forgets it if it loses its disk again before the records are sent. The ledger would have to keep that note.
`recovery::a_site_that_lost_its_disk_with_the_ledger_and_then_again_still_says_so` is expected to fail.
