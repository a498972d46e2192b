# A file of inputs had an erased stay

**Found by** an independent test of the sites' engine.

**How it showed.** `tamsin learner inputs --site` wrote every hour of a stay whose erasure was complete.

**The cause.** The command asked the site only about patients.

**The fix.** It asks about each stay, and the site answers as it would for a load. A caller that names only patients is refused each patient who has such a stay.

**What else was weighed.** To leave out those patients altogether needs no new field. But under a limit on age it would drop everyone who has an old stay.

**The test.** `test_the_file_has_no_stay_that_is_erased_or_waits_in_a_draft`.
