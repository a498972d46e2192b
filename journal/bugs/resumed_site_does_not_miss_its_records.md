# A resumed site does not miss its records

This bug is fixed only where a clock shows the resumption.

**Found by.** A reading of our own fix for [a disk that ran on another machine](old_machines_witness_hides_lost_records.md).

**How it shows.** A site's machine is saved with its memory, confirms a load, and is resumed from the snapshot while the ledger is lost too. After the recovery the load is gone, and `records_missing` is false.

**The cause.** The witness in memory went back with the disk, and the process is the same, so no receipt for a start shows it.

**The fix.** A machine that is resumed finds its hardware clock or its wall clock ahead of its time since booting. The site takes such a leap as it takes a reboot: its disk may be old until a new session has set it against a whole ledger.

| what else was weighed | why not |
|---|---|
| Doubt the disk after any pause. | Every site that was merely frozen around a recovery would raise a false alarm, which holds erasures open. |
| Give the keepers a receipt for each load. | It needs no clock, and would close the rest. But it grows their files with every load, and a site that dies between the ledger's write and saving its own receipt raises a false alarm, which is likely under load. We have not built it. |

**The cost.** A site whose clock is set forward by two seconds connects again. If it meets a recovery before that, it says `records_missing` though it lacks nothing.

**What is left.** The loss stays silent if no clock has leapt by the time of the recovery, or if the hypervisor moves all clocks on together.

**The tests.** The two about a leap in `losses`, and the expected failure in `open_bugs`, which is the same case without the leap. They run the rules of `crates/protocol`. No test makes a real clock leap.
