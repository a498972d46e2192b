# A series without manifests was refused after the upgrade

**Found by** an outside test of loads.

**How it showed.** Release 58204880 had stored a corrected pulse. The next night corrected it again, and the stay was refused.

**The cause.** That release judged by the number of a cell's versions, and later series no longer said how many they had.

**The fix.** A series says how often it has corrected each cell. It may change a stay that has no list of its exports if it passes through the stored values and has more versions than the site has seen.

**The test** is `tests/known_bugs/fixed/undated_series_is_refused_after_the_upgrade.py`.

**What it costs.** Nothing.
