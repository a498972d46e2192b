# A request that went back with the ledger was lost in silence

**The silence is fixed. The loss is [a limit that has no fix](../reviews/limits-without-a-fix.md#every-copy-is-lost-at-once).**

**How it showed.** A tester of the latest fixes had a site take a request while the only other hospital was down, and then rolled that site and the lone hub back to the same moment.
The request got 404 and its patient served again. Nothing said that anything was lost, though no machine had been rebooted.

**Cause.** A site's [witness](../reviews/third-attack-on-disks.md) noted the ledger's head only when it acknowledged a load.

**Fix.** It now does so for whatever it acknowledges after saving it. So the ledger halts and recovers, each site logs an error, and each audit trail gets a line that says from when it may be incomplete.
The runbook says to send the latest requests again.

**Test.** `recovery::a_request_that_goes_back_with_the_ledger_leaves_a_mark_in_the_trail`, which fails without the fix.

**Cost.** Two system calls for each batch of acknowledgements, on a file in memory.

**What is left.** The request does not come back, so the patient serves until it is sent again, and the tester's script still fails for that. Every disk that had the request is gone.
Keeping the requests themselves in the witness would help only until a reboot, and would put them where no purge or audit looks.
