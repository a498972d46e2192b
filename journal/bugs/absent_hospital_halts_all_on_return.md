# An absent hospital halted all the others on its return

**Found by.** An independent test of the journal's and the documents' own admissions.

**How it showed.** One of five hospitals was alone with the hub, and its request got 503. The hub's disk went back to before that, and the other four served. When the fifth returned, all stopped predicting until its operator ran a recovery.

**The cause.** Any signed head that the ledger lacked halted the federation, even after the keepers had shown that nothing which was reported was lost.

**The fix.** The leader turns such a site away until its operator consents to a recovery (`protocol/src/hub/recovery/evidence.rs`). For everybody else it is then still absent, which was safe already.
That holds only if witnesses at most of the keepers and members ended the survey. After an operator's `--nothing-restored`, or a reboot of the keepers, the halt is what catches a mistake, and it stays.

**What else was tried.** Raising the epoch without a halt would need new rules at every site, since endorsements, eras and the order of links all tell histories apart by their epochs.
We first wrote the survey's finding in the ledger, and took that out when a seed of the simulator failed. Only the leader that had made the survey then knew it, and under any later one the site's return halted everybody.
[The judge later proved wrong](../decisions/a-hub-that-is-resumed.md) on a like seed, so the finding is in the ledger again, as the event `SpokenFor`. Each later survey must renew it.

**The cost.** The recovery still stops every hospital for one lease, at a time that the operator chooses. Erasures of that hospital's patients wait for it.
If the site is up during a cold start at which the hubs cannot vouch for their disks, it halts everybody, since its head may then show a newer loss.

**The tests.** `unreported_losses` in `crates/protocol`. The two about later leaders and surveys were seen to fail without the event.
[A script](../../tests/known_bugs/fixed/absent_hospital_halts_all_under_a_later_leader.py) checks the fix on real processes.
