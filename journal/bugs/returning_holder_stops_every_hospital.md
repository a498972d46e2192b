# A holder that comes back stops every hospital

**Found by.** An outside test of large loads and floods.

**How it showed.** A hospital was down while 800,000 patients were erased, of whom it held 300,000. When it came back, no hospital had a request accepted for 30 to 50 s. With 410,000 erasures and three hubs on a busy machine, the others also refused predictions for 45 s.

**The cause.** An entry took 2 to 3 MiB of attestations, which is up to 200,000 erasures. That bound suits a storm whose rows are in memory. These rows are old, and each costs several reads, so one step took 10 to 45 s. During a step the leader answers no call and renews no lease.

**The fix.** Attestations count against [the leader's budgets](../decisions/the-leaders-turns-and-budgets.md), and an old erasure counts eight times as much as a recent one. So a step takes about 16,000 old ones. A site puts at most 8,192 patients under one signature, since the leader cannot divide an attestation.

**The tests.** `a_holder_that_returns_attests_in_short_steps_and_a_list_gets_its_turn_between_them` counts the erasures in each entry. The finder's script passed on a busy machine: no prediction was refused, and the slowest single erasure took 4.5 s.

**The cost.** A holder signs once more for each 8,192 patients. No stored format has changed.
