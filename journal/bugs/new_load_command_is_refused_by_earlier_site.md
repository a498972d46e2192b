# A site of the earlier release refused the new `tamsin load`

**Found by.** An independent test of upgrades.

**How it showed.** During a rolling upgrade, every load into a site of d5d8d780 exited with 1.

**The cause.** The command always sent `accept_implausible`, which that release does not know.

**The fix.** It sends that only after a site has asked for it (`client/src/client.rs`).

**The cost, and what is left.** A piece that is implausible by itself is sent twice.

**The test.** `test_plausible_records_are_loaded_without_a_parameter_that_the_previous_release_refuses`.
