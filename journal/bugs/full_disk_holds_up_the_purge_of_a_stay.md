# A full disk held up the purge of a stay

**Found by.** [Reading the store's open faults](open-faults-of-stored-records.md), where a first attempt is described.

**How it showed.** Another program had filled the disk. A stay's erasure was fenced, but its records stayed until somebody freed room. A patient's purge needs none.

**The cause.** The purge first writes the patient's other stays again, so that no crash can lose them.

**The fix.** An empty file, `records-reserve`, holds room for the longest frame and 1 MiB more (`crates/store/src/reserve.rs`). A rewrite that finds the disk full renames that file to a segment.
Unlike in the first attempt, no compaction or load can use the room, each start sets it aside, and it grows with the largest patient.

**What else was weighed.** Freeing the room and then writing would let the other program take it first. Writing the shorter frame over the old one would need no lasting room, but a place in a segment must mean the same frame in every backup and mirror.

**The test.** `a_full_disk_holds_up_no_purge_of_a_stay` and `a_power_cut_while_the_reserve_is_used_costs_no_other_stay` in `crates/unlearn/src/tests/stays.rs`. The test of a purge that must wait now removes the reserve first.

**The cost, and what is left.** Each site and mirror takes over 1 MiB more. The room is won back only once the disk has some again, so it lasts for about 20,000 records of the patients' other stays. A whole batch of a limit on age can need more, and then waits as before.
A restart on a disk that is still full forfeits what is left of room that was begun, because only the process that made a segment may append to it.
