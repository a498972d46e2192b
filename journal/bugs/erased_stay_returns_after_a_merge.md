# An erased stay returned under a merged chart

**Found by** an independent test of the privacy office's work.

**How it showed.** Two charts were merged, and the next export named a stay under the surviving one. The site refused that copy. The stay was erased under the old chart, and the same export then stored it.

**The cause.** A stay was kept out only under the pseudonym under which it had been erased.

**The fix.** A site that has erased any stay asks the hub for the linked ids of each load's patients, and keeps out a new stay that is erased under one of those (`site/src/stays.rs`). Two charts may each have a stay `1`, so the id must have three digits or more, or come as a whole stay in the same identifier system.

**What else was weighed.** A note of the encounter in the old chart's frame would need no question. But it would be lost with the disk, and would keep the stay from its rightful owner if it had been charted on a stranger. To erase an existing copy under the linked id would remove the right one of two duplicates with the wrong one.

**The cost, and what is left.** Each load at such a site costs one question to the hub. A table's stay with a short id is not recognised under another chart, since nothing of an erased stay's values is kept to compare. If the copy that the office chose to keep is lost with a disk, it is kept out too, and must be written off.

**The test.** `test_an_erased_stay_is_kept_out_under_the_patients_other_ids`.
