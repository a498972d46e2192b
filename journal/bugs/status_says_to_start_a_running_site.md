# The status said to start a site that was running

**Found by.** [An independent test of 84abcf5a](../reviews/outside-tests-of-84abcf5a.md), as a lead.

**How it showed.** `tamsin status` said "Start it, and it catches up by itself" of a hospital that was running, and that needed `tamsin recover`.

**The cause.** The leader turns away [an absent hospital with an unreported entry](absent_hospital_halts_all_on_return.md), so that it counts as down. The advice assumed that every silent site is down, which is also untrue of one that is cut off.

**The fix.** The advice covers both cases, and sends the reader to that site's own status, which names the command.

**The test.** `lateness_comes_first_and_names_its_cause` has the new words. It was not seen to fail first. We checked both statuses once on real processes.
