# One hub's old snapshot made a sound hub give its member up

**Found by.** An independent test of the hubs under overlapping faults.

**How it showed.** One hub of three went back to a snapshot from an earlier etcd cluster, and another merely restarted. The second gave up its sound member, and no quorum formed. Release d5d8d780 does the same.

**The cause.** Generations began at zero in each new cluster, so the snapshot seemed to remember a later state of the sound hub.

**The fix.** It is that of [the members of two clusters](members_of_two_etcd_clusters_wait_for_ever.md).

That fix rested on the clock, which [was not enough](sound_hub_gives_up_after_its_clock_went_back.md).

**The test.** The test is [its script](../../tests/known_bugs/fixed/old_snapshot_of_one_hub_makes_a_sound_hub_give_up.py), which its finder saw fail.
