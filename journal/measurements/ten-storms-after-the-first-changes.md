# Where does the time of ten national storms go after the first changes?

**The question for many machines.** At dbdcff31, [ten storms in a row](ten-storms-in-a-row.md) took 3.6 to 7.6 s each, against a limit of 1.0 s.
Since then the leader's queue, the applying of entries, the keepers' copies, the round of bases, the asker and a hub's catching up have all changed. Each change was timed alone on one machine.
How long do the storms take together at 03b4aa3e, with 400 hospitals, 60M identifiers and 4M standing requests, and where has the bottleneck moved?
How long does a hub with an empty disk need until it votes again at that size, 40 ms from the others?

One machine of 32 cores cannot say, for the same reasons as before.
