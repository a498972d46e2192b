# A series with logs refused a corrected label after the upgrade

**Found by.** An independent test of upgrades.

**How it showed.** d5d8d780 had loaded two exports with logs and no manifests. After the upgrade, the same series with a new onset was refused as outdated.

**The cause.** That release dated a corrected hour by its arrival. Now the log dates the series, and that time is earlier. Labels without a time are refused if they come with outdated measurements.

**The fix.** A stay that changes no value and shows every version that the site has seen has those corrections. Their times then do not count against its labels. Replaced labels are still refused, and so is a stay that is older than any other stored time.

**What was weighed.** Ignoring the logs again would let an older export replace a newer one. Taking the labels of every stay with equal values would let an old job's labels replace newer ones.

**The cost.** A replacement that d5d8d780 took without a time still counts as of its arrival, since the site cannot tell that time from a stated one. The changelog says what to do.

**The tests.** [Its script](../../tests/known_bugs/fixed/series_with_logs_refuses_a_corrected_label_after_the_upgrade.py), and `a_correction_that_a_stay_shows_does_not_outdate_its_labels` in the store.
