# A long recovery looks stuck

**Found by.** [A run of 400 hospitals](../measurements/where-the-storms-stand.md#a-lost-ledger) that lost its ledger.

**How it showed.** The status did not change for 91 s, and said for all 8 minutes that 400 sites had yet to vouch. The leader warned that healthy sites were not keeping up. A refused prediction said only that the site had no lease.

**The causes.**

- The report counted only erasures and vouches. Hospitals take turns, so they all vouch at the very end, and most of the time goes to rosters and to checks of audit trails.
- The leader took a site's repeated silences for stutters, although a site in a halt holds no lease and may be reading its disk. By reading, a site without a lease would also have been blamed for its own wait in the queue for welcomes.
- Predictions are answered without the site's rules, and so knew nothing of its trouble.

**The fix.** The report also counts the rosters' patients and the calls that the leader has carried out, so it changes whenever anything is done. It says how many of the awaited sites are at each stage, and is also made for a ledger with many patients and few erasures.
No silence counts while the ledger is halted, and no signature is owed by a site that has no lease and waits for the leader's welcome. A refused prediction ends with the trouble that the status names.

**The tests.** `due_seals::the_status_follows_rosters_and_checks_of_trails` and `laggards::no_site_lags_while_the_ledger_is_halted` in `hub-rules/tests/leader`, and `recovery::a_prediction_that_a_halt_refuses_says_why` among the tests of whole processes.

**The cost.** None. A new leader begins the count of calls again.
