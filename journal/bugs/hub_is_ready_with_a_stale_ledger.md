# A hub that had been cut off was ready before it had read again

**Who found it.** The check of promises with seed 201003, in an independent test of the core.

**How it showed.** A second after a cut of nine seconds had ended, a hub said that it was ready with the 1,787 entries from before the cut. There had been 1,801 for over seven seconds. That breaks promise 78.

**The cause.** By reading, the hub counted as caught up for as long as its next read hung. It needed only its member's vote to be ready, and that came back first.

**The fix.** A hub is ready only if a read or write that it began in the last five seconds has shown it the ledger's end.

**What it costs.** A hub whose ledger takes longer than that to answer is not ready meanwhile.

**The test.** `neither_a_read_that_hangs_nor_its_late_reply_keeps_a_hub_fresh` tests the rule, and could not run without the fix. Twelve freezes of etcd did not repeat the race, so on real processes only the judge of promise 78 looks for it.
