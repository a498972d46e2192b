# A request from before the upgrade misses a number and is sure

**Found by** an independent test of upgrades.

**How it shows.** 6881317d stored a patient as `412345.0`. An erasure of `412345` is open during the upgrade, or its list waits for a second person. It completes afterwards with no unsure hospital, and the records stay.

**The cause.** Such a request has only pseudonyms, so nobody searches for its rewritings. The ledger counts only earlier links and excused hospitals as unsearched.

**What is left.** No fix has been tried. The ledger would have to note which erasures and drafts date from before the upgrade, and name the hospitals with unexplained patients in their completions.

**The test.** [Its script](../tests/known_bugs/stays/list_from_before_the_upgrade_misses_a_number_and_is_sure.py) shows the open erasure as an expected failure. A waiting list would lapse in an archive, and has no test.
