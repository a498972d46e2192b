# An old chart that was sent again hid a lost correction

**Found by.** An independent test of the fixes to restores.

**How it showed.** A feed undid a merge, and then sent the older version again. After every node was restored, an erasure crossed that merge.

**The cause.** The site took a chart's last call for its last version.

**The fix.** The site shows every lost version with its time, and the hubs pass over those that are older than their own. The cost is a draft where one lost version dropped a number and a later one had it again.

**The test.** `test_an_outdated_chart_in_the_trail_changes_nothing` in `tests/test_restored_trails.py`, which we saw fail first. The script that found the bug now passes.
