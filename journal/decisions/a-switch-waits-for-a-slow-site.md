# A switch waits for a slow site

**The problem.** `changeover::a_candidate_forgets_too_and_serves_only_once_told_to` once got an answer from six of nine shards, at a load near 950. That is one of three hospitals missing, and all three sites had that version. Sixteen more runs passed, so no log of it exists.

**The cause.** At a switch, every site's last offer is of the old model, and so unfit. The leader treated that like a takeover: it waited 3 s for new offers, and only 1 s for a site that was silent. Then it published without the rest.
A takeover needs that hurry, since the new leader has no version. A switch does not, since the old model is clean and every site is serving it.

`the_old_model_stays_until_a_slow_site_has_offered_the_new_one` in `crates/hub-rules/tests/leader/relay.rs` forces the order. Before the fix, 1.5 s of one site's silence gave a version without that site.
This shows that the cause exists and gives the symptom. It cannot show that it was the cause of that one run. We read the two other ways in which shards can be missing:

- An offer leaves out members that have just come back, so that a fence need not wait for their bytes. That applies only to a lineage that has contributed before, and a candidate has not.
- A site installs a version whose members have not all arrived after 10 s. All three sites would have had to wait that long for the same hospital.

**The options.**

| option | verdict |
|---|---|
| Say that the test demands too much | No. Promise 31 is that a change of model leaves no gap, and nothing was gained by this one. |
| Wait for every site without a limit | One hospital that answers but never offers could undo the others' decision. A site that restarts meanwhile opens no version of the old model, so it would not serve either. |
| Have sites offer the candidate before the switch | It closes the gap at any speed, but every erasure would then send two models for as long as a candidate exists. Not built. |
| **Wait up to 10 s, unless something needs a version** | Chosen. It is the patience that a live holder already gets, and that a site has for members. |

An erasure, a removal, a held-back link or a waiting attestation brings back the old limits, so none of them waits longer than before. A site that has been silent for a lease, or 5 s if that is less, is left out as at any other time.

**What is left.** A site that needs more than 10 s to make one offer is still left out until it has. So is one that needs more than 3 s while erasures wait. The risks then have the warning `partial_model`.
