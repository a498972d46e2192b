# A lost cancellation bars a true link of another list

**Fixed since:** see [the later design](../decisions/the-log-lies-with-the-trail.md). The rest of this page describes the earlier one.

**Found by.** An independent test of the fixes to assumed times, cancellations and audits that followed 06b20d1d.

**How it showed.** A wrong list named an erased patient and two charts that were truly linked, and an officer cancelled it. After every node was restored, the true link led only to a draft, and sending it again got `withdrawn`. Release d5d8d780 keeps that link, since it forgets the cancellation.

**The cause.** The trail keeps a cancellation as bare pairs, so the hubs put every list on such a pair in doubt. That came with [the fix for a list of three](lost_cancellation_of_a_list_of_three_joins_two_strangers.md).

**What was weighed.** Undoing that fix would erase a stranger, which is worse than a link that is refused in the open. The trail and the call that recalls it would have to name the cancelled list. That changes a message, and has not been built.

**The test.** [Its script](../../tests/known_bugs/fixed/lost_cancellation_bars_a_true_link_of_another_list.py) was an expected failure until the fix.
