# A successor had no limit on age, and did not say so

**Found by.** The outside tests of [d5d8d780](../reviews/outside-tests-of-d5d8d780.md) and of [0718e156](../reviews/outside-tests-of-0718e156.md).

**How it showed.** A hospital with a limit on the age of its stays got a successor. No old stay left any more, and neither the status nor the guide said why.

**The cause.** The limit is kept in the site's audit trail, and a successor begins a new one.

**The fix.** A successor that holds a stay over a year old says so in its status, until somebody sets a limit or confirms that there is none. A site whose trail has a gap already did the same.

**What else was weighed.** To carry the limit over, the hubs would have to keep it, since the trail of a site with a mirror is not in the ledger. The successor would also erase in the name of somebody who may have no token there, and without the preview that every limit needs.

**The test.** `test_a_successor_says_that_it_has_no_limit_on_age_until_somebody_has_decided` in `tests/test_returned_stays.py`.

**The cost.** A successor asks once even if its predecessor had no limit.
