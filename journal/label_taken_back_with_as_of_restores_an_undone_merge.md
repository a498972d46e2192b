# Taking a label back with `--as-of` restores an undone merge

**Found by.** A test of FHIR exports, on 50c21acd.

**How it showed.** An undated export had a mistaken merge, which a dated chart undid. The export was loaded again to take a label back, with the present time as `--as-of`. The merge came back, and an erasure took a stranger.

**The cause.** That flag gives both the labels and the undated charts their time.

**What was weighed.** We could ignore a time that is later than the file's own. A nightly job's charts would then have no time, and an old export that is unpacked again would overrule them. The right fix is a time that orders a chart but brings nothing back, which needs a new field in the charts' calls. We have built neither. The guide now warns of this.

**The test.** [Its script](../tests/known_bugs/drafts/label_taken_back_with_as_of_restores_an_undone_merge.py) is an expected failure.
