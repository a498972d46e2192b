# A file of inputs had stays that waited in a draft

**Found by** an independent test of the leads from other tests and from a review of the design.

**How it showed.** A list of stays waited for a second person, and `tamsin learner inputs --site` wrote them all.

**The cause.** The site looked for the patients' ids in the open lists, which have the stays' ids.

**The fix.** [Each stay is cleared by itself](inputs_file_has_an_erased_stay.md), against the drafts too.

**The test.** `test_the_file_has_no_stay_that_is_erased_or_waits_in_a_draft`.
