# A paused site confirmed a load that the ledger never noted

**Found by.** An outside test of the core.

**How it showed.** A site hung during a load and was replaced from its backup. The old machine woke and answered 200. That row was gone, and `records_missing` was false. Two machines that ran as one site lost 5 to 15 rows of 600 in the same way.

**The cause.** The load's checksum did not descend from the one that the other machine had confirmed, so the site sent no checksum for that patient. The hub answered the empty call, and the load was acknowledged.

**The fix.** A load gets 503 unless what is confirmed accounts for each of its patients. When it is sent again, it builds on the other machine's checksum, and whatever this disk lacks is reported.

**The test.** `a_load_that_another_machine_has_overtaken_is_not_acknowledged` in `crates/hub-rules/tests/leader/losses.rs`.

**The cost.** None on one machine.
