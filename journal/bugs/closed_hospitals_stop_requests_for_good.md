# Closed hospitals stopped requests for good

**Found by.** An independent test of the journal's and the documents' own admissions.

**How it showed.** Two of four hospitals closed, and were then removed. Requests went on getting 503.

**The cause.** The handover needed three of the four former keepers.

**The fix.** If all the others are removed, half the former members end a handover. That is safe because a cold start needs most members to vouch for their disks, and a recovery cannot leave out half.

**What else was weighed.** Fewer than half would bring back [an earlier hole](../reviews/attack-on-the-keepers.md), so that still takes `wait_for_all_sites`.

**The cost.** With four or six hospitals, a recovery waits when half, and not only most, are away or in doubt.

**The test.** `half_the_hospitals_go_on_once_they_have_removed_the_others`.
