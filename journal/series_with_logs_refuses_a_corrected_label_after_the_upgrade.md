# A series with logs refuses a corrected label after the upgrade (open)

**Found by.** An independent test of upgrades.

**How it showed.** d5d8d780 had loaded two exports with logs and no manifests. After the upgrade, the same series with a new onset was refused as outdated.

**The cause.** That release dated a correction by its arrival. Now the log dates the series, and that time is earlier.

**What was weighed.** We made no attempt. Ignoring the logs again would let an older export replace a newer one, which is worse than a refusal. The changelog says to name a later increment.

**The test.** [Its script](../tests/known_bugs/inputs/series_with_logs_refuses_a_corrected_label_after_the_upgrade.py) is an expected failure.
