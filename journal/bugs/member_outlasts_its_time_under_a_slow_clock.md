# A member outlasted its approved time under a leader with a slow clock

**Found by.** A reading of the guide to serving while retraining, which admitted it.

**How it showed.** Members could serve for 30 s. The hub was down for 25 s, and returned with a clock that was behind by as much. A member that saw the patient still served after 40 s.

**Cause.** Only the leader kept the time, and a restarted one has nothing but wall clocks.

**Fix.** The holder also keeps it, by its steady clock and across sessions. It drops the member a little later than a sound leader would ask it to.

**What was left.** If the holder was restarted too, [no steady clock remained](member_outlasts_its_time_when_hub_and_holder_restart.md).

**Test.** `a_reprieve_runs_on_through_a_new_session_whatever_its_leader_thinks`.
