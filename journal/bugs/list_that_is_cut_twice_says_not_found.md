# A list that is cut twice says `not_found` of an erased patient's number

**Found by.** An outside test of the mends of cut lists.

**How it showed.** One list named an unheld chart with a national number, later a held chart with that number, and last the number itself. With widely linked patients between them, the leader cut the list twice. The held chart was erased, but the number's erasure said `not_found`. Uncut, it says `erased`.
Of 2,000 random families, 35 differed between a cut and an uncut list, all only in their statuses. Before [the new rule](../decisions/cutting-a-request-into-steps.md), 3 of 600 did, and this case passed.

**The cause.** The first step takes the number along. Why the later steps do not change its outcome is not known.

**It is open.** No fix has been tried. We kept the new rule, because the old one left previewed charts unerased, and this one only misreports.

**The test.** [Its script](../../tests/known_bugs/drafts/list_that_is_cut_twice_says_not_found.py) is an expected failure.
