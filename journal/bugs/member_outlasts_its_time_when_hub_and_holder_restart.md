# A member outlasted its time when the hub and the holder restarted

**Found by.** Our own reading of [the fix for a leader with a slow clock](member_outlasts_its_time_under_a_slow_clock.md).

**How it showed.** Members could serve for 30 s. Both nodes were restarted, the hub with a clock that was 25 s behind, and a member that saw the patient served after 40 s.

**Cause.** No steady clock had run since the request, and the holder began to count anew.

**Fix.** A leader tells each holder which of its reprieves earlier leaders gave. The holder ends those of which it first heard in a welcome.

**What else was weighed.** Nodes could hand the ages on to each other, so that a reprieve outlasts a rolling restart. A follower cannot tell whether it saw an entry promptly, so every age would need a further rule on when to trust it.

**Cost.** If the holder has restarted and the leader has changed since a request, its member stops at once, even with sound clocks. After a rolling restart, sites may refuse predictions until the retraining ends. It takes a leader and a holder of this release.

**Tests.** `a_member_stops_once_neither_the_leader_nor_the_holder_has_timed_it` and `a_reprieve_ends_if_neither_the_site_nor_the_leader_saw_it_begin`, which were run only with the fix. The bug's script failed before it and passes with it.
[A script](../../tests/known_bugs/fixed/member_outlasts_its_time_when_hub_and_holder_restart.py) checks the fix on real processes.
