# The trail's requests were still dropped after a snapshot or a late merge

**Found by.** An independent test of restores and recoveries.

**How it showed.** [A request that only the trail remembered](request_that_the_trail_remembers_is_dropped.md) was still dropped if the trail was merged after the first start, if the disk went back in place while the mirror kept the trail, or if its asker had once got 503.

**The cause.** The site read only beyond the ledger's mark, took only a restored folder for a sign of loss, and let one unconfirmed request excuse all others of its case.

**The fix.** The trail notes the oldest event that it gains at a start, from a backup or the mirror. That is a sign of loss, and the site compares from there. A note of an unconfirmed request excuses only the request before it.

**The cost, and what is left.** After such a start, a request that was cut off or refused a second time is named as lost too.

**The test.** `tests/test_lost_requests.py` has the first and the third form.
