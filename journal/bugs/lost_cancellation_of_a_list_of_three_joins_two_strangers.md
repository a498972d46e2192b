# A lost cancellation of a list of three joined two strangers

**Found by.** An independent test of assumed times and of lost cancellations, at 06b20d1d.

**How it showed.** An officer cancelled the draft of a list that joined an erased patient with two others. After every node was restored, erasing one of those took the other too.

**The cause.** The audit trail named only the links that had waited. The hubs also take back the list's other links.

**The fix.** The trail names every link that the cancellation takes back, so a restored site puts them all in doubt.

**The test.** [Its script](../../tests/known_bugs/fixed/lost_cancellation_of_a_list_of_three_joins_two_strangers.py), which failed without the fix.
