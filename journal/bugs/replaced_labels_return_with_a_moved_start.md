# Replaced labels returned with a moved start

**Found by** an independent test of series of FHIR exports.

**How it showed.** An onset was corrected, and an increment then moved the stay's start. A load of it with the old labels and no `--as-of` brought the replaced onset back.

**The cause.** Former onsets are kept as hours from the start, and do not move with it.

**The fix.** The site also looks at the labels that the sent versions give its stored values. It refuses the stay if those begin at a replaced onset.

**What was weighed.** A version keeps only its last label, so an hour whose values stay the same says nothing of the former start. Only an onset between two hours that both change counts. The fix refuses only labels that would be refused without the move, and [does not help once the move is stored](replaced_labels_return_after_a_moved_start_was_loaded.md).

**The test.** [Its script](../../tests/known_bugs/fixed/replaced_labels_return_with_a_moved_start.py).
