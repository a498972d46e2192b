# A restarted site without records said that it was ready for a candidate

**Found by** an outside test of clients, on real processes.

**How it showed.** A candidate had no base, and members that stay at home. A hospital without records rightly held the switch up, until it was restarted and paused. It then said that it was ready, and refused every prediction after the switch.

**The cause.** A site that had not been seen to answer counted as having nothing to lose, even if it had only lacked a lease.

**The fix.** It counts so only once it has been seen to refuse under a lease.

**The test** is `tests/known_bugs/fixed/restarted_empty_site_holds_up_a_switch.py`.

**The cost.** None.
