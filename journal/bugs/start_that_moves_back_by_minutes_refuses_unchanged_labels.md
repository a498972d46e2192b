# A start that moves back by minutes refuses unchanged labels

**Fixed since** by [having each stay remember its exports](../decisions/a-stay-remembers-its-exports.md). What follows is the earlier record.

**Found by** an independent test of series of FHIR exports.

**How it showed.** A time of admission changed by twenty minutes, and then changed back. From then on the stay was refused as outdated, although the labels never changed.

**The cause.** Only the onset moved to another hour, and no value did. To the site, that looks like a return to replaced labels.

**It is open.** We tried sending the versions that differ only in their label, and taking a stay that shows the stored ones. The script then passed. But after one such move, old labels undid a correction of the onset by one hour, which looks the same to the site. That is worse than a refusal, so we left it out. The site would have to store the time of the start or of the onset. `--as-of` gets the stay loaded.

**The test.** [An expected failure](../../tests/known_bugs/fixed/start_that_moves_back_by_minutes_refuses_unchanged_labels.py).
