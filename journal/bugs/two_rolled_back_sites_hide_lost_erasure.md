# Two rolled-back sites hid a lost erasure

**Found by.** An independent test of the journal's and the documents' own admissions.

**How it showed.** The hub and two of five hospitals went back to snapshots and rebooted, while the only other one that had saved an erasure was down. The four went on, and the erased patient served.

**The cause.** A cold start counted rebooted sites, and allowed for only one of them to have gone back.

**The fix.** A site counts fully only if its hello shows a head from its witness, which a reboot takes away and the next page brings back. Unless most do, the hubs wait for every keeper, or for `tamsin recover --nothing-restored` (`protocol/src/hub/recovery/survey.rs`).

**What else was weighed.** `wait_for_all_sites` as the default would let one dead hospital stop the rest whenever the hubs reboot. `--without` could have served as the operator's word, but an operator who has just restored machines runs that very command. Having each hospital vouch for its own disk needs no new message, but takes 21 operators of 40.

**The cost.** After a power cut at most sites, one keeper that stays down needs one command. There is one new message, in wire format 9.

**The test.** `keepers_whose_machines_were_rebooted_end_a_survey_only_all_together`, and `tests/test_disks_in_doubt.py`.
