# A limit on age vanished without a word

**Found by** an independent test of the journal's and the documents' own admissions.

**How it showed.** A site lost its disk together with the hub's. After the recovery and the resend the limit was gone, old stays were kept, and the status showed no trouble.

**The cause.** The limit is an event of the trail, and a gap could suspend only a limit that the site still knew.

**The fix.** After a gap in the trail, the status says that a limit may have been lost, until somebody sets or lifts one. It says so only while the site holds a stay that is over a year old, since no limit could remove any other.

**What else was weighed.** The keepers could keep the limit. It would have to be suspended after such a loss anyway, so a person would be needed either way.

**The cost, and what is left.** A hospital that never had a limit is asked too, and answers with `tamsin retention --lift`.

If the trail and the ledger both went back to a backup from before the limit, no gap was marked and nothing was said at first. The trail now notes a start on a restored folder, and a recovery that follows one raises the same question.
Nothing is said if every node goes back at once, since then there is no recovery.

**The test.** `test_a_site_says_that_it_may_have_lost_its_limit`, and the test after it.
