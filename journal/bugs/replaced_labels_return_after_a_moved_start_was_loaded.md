# Replaced labels return after a moved start was loaded

**Fixed since** by [having each stay remember its exports](../decisions/a-stay-remembers-its-exports.md). What follows is the earlier record.

**Found by** our own look for [the same mistake](replaced_labels_return_with_a_moved_start.md) elsewhere.

**How it showed.** An onset was corrected, and an increment that moved the stay's start was loaded. A later load with the old labels and no `--as-of` brought the replaced onset back.

**The cause.** Former onsets are kept as hours from a start that the site does not keep. The same lets old labels in together with a move that changes no value around their onset.

**It is open.** We tried refusing labels whose first versions have a former onset, and the script then passed. But former onsets count from different starts, so a later correction to a new onset was refused too. We left it out. The site would have to store each onset's own time. Labels with `--as-of` are judged by that time.

**The test.** [An expected failure](../../tests/known_bugs/fixed/replaced_labels_return_after_a_moved_start_was_loaded.py).
