# An old export under `--as-of` dropped a date of birth, and a stranger was erased

**Found by.** An independent test of assumed times and of lost cancellations, at 06b20d1d.

**How it showed.** An old export was loaded again with the present time. It took away the sex and date of birth that had told a stranger from the patient, and her erasure took him.

**The cause.** A version with an assumed time disputed only the traits that it stated.

**The fix.** It disputes every known trait that it changes or lacks. Keeping the known one would be wrong if the version is truly the later, since a date that was taken back could still confirm a match.

**What it costs.** Such a chart contradicts every other one until a version with a time of its own settles it.

**The test.** [Its script](../../tests/known_bugs/fixed/old_export_under_as_of_drops_a_date_of_birth_and_erases_a_stranger.py), which failed without the fix.
