# A newcomer's first load preceded its copies

**Found by.** An independent test of restores and recoveries. It may be why seed 83001 of the check of promises failed. Our fix for emptied keepers had brought it in.

**How it showed.** A newcomer's first load got 200 while it still fetched the copies of a long history, and the ledger was lost just then. After the recovery it said `records_missing`, although it lacked nothing.

**The cause.** A keeper was told that its disk is whole only once it had all the copies. One fact, its unknown loss, stands both for records and for copies that it may lack.

**The fix.** A newcomer is told as soon as a quorum of the present keepers has the history without it (`may_vouch_for_copies` in `protocol/src/hub/recovery/keeping.rs`). It is then like any keeper that lags, and a recovery that counts it still hears one that has every copy.

**What else was weighed.**

- Telling a newcomer at once is unsound. With three founders and two newcomers, a recovery could go on without the only two hospitals that had saved a request.
- Holding loads back until a keeper has caught up would refuse them for as long as the history takes to fetch.
- Keeping the two facts apart would need a new record on the site's disk and a new event in the ledger.

**What is left.** If so many other keepers are down or behind that the quorum needs the newcomer's copies, it must still fetch them first. A ledger that is lost in that time gives the false alarm.

**The test.** `a_newcomer_is_whole_before_it_has_the_copies_only_if_a_quorum_has_them_without_it`.
