# A running site forgot a frozen audit when its disk went

**Found by.** An independent test of the fixes to audits and workers.

**How it showed.** An erasure waited for a frozen audit. The volume under `data/` then went away while the site ran, and the erasure completed within a second.

**Cause.** The site took a missing folder for the audit's end. It looked for [audits whose folders are lost](killed_audits_frozen_worker_is_forgotten_with_a_lost_disk.md) only when it started.

**Fix.** The site keeps each audit's folder open, and so can still test its lock. If the folder vanishes or is replaced while it is locked, every erasure waits until that lock is free.

**What else was weighed.** The lock on `trust.json` is shared, so the audit's next reading would have been taken for a lost one.

**What is left.** The site looks for new folders ten times a second. It misses an audit that reads records, is frozen and loses its folder between two looks.

**Test.** `a_reading_is_waited_for_when_its_disk_goes_while_the_site_runs` was run only with the fix. The finder's script failed without it, and passes with it.
