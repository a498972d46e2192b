# The last keeper got no lease after the other two were removed

**Found by.** The simulator, in seed 7674, after two new messages had sent that seed down another path.

**How it showed.** Two of three hospitals were removed just after a recovery. The third was down for longer than a lease, and never served again, although all three were connected.

**Cause.** A site without a lease gets one only on the keepers' word, and that counted only once the handover to them had ended. The removed hospitals never saved its entry, so it never ended.

**Fix.** The same cause had meanwhile [held an erasure open](../decisions/a-hub-that-is-resumed.md#what-the-simulators-seeds-showed), and that fix covers this case. A handover need not have ended if every hospital that it involves has been heard, since each would show a loss in its hello.

**What is left.** If the removed hospitals stay switched off, the hub cannot tell that it was not resumed from a snapshot. The last hospital then waits until its operator runs `tamsin recover --nothing-restored`.

**Test.** `the_last_keeper_gets_a_lease_again_once_the_removed_ones_are_heard_though_they_save_nothing`, which was seen to fail first. The seed passed with that rule on the commit where it had failed.
