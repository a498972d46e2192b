# Replaced labels return with a moved start

**Found by** an independent test of series of FHIR exports.

**How it showed.** An onset was corrected, and an increment then moved the stay's start. A load with the old labels and no `--as-of` brought the replaced onset back.

**The cause.** Former onsets are kept as hours from the start, and do not move with it.

**It is open.** The site could compare the labels that the sent versions give its stored values. But a version keeps only its last label, so a stay with constant values would be refused wrongly. We have built no fix. Labels with `--as-of` are judged by that time.

**The test.** [An expected failure](../tests/known_bugs/inputs/replaced_labels_return_with_a_moved_start.py).
