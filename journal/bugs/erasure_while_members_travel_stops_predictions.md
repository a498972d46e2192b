# An erasure while members travel stops predictions

**Found by.** An independent test of the second fixes for stays and models, along with [the same after a load alone](ordinary_load_stops_predictions_while_members_travel.md).

**How it shows.** Four hospitals on links of 10 Mbit/s take a load, and one patient is erased. Predictions are refused for about six seconds.

**Cause.** The erasure ends the installed version, and the next lists members that have not arrived.

**What was weighed.** Each of these gives up a promise or leaves the case open.

| design | why not |
|---|---|
| Old members stand in for their successors, if their hospital states that nobody was taken out. | No version in the ledger lists that mixture. Its name would lead to checkpoints that it did not use, or to the fenced version, against promises 21 and 16. |
| The fence waits for the members. | The erased patient would go on influencing risks, and a lease may not be enough. |
| Members on their way do not count. | Risks would be many points worse, against promise 30. |
| The leader publishes one hospital's load at a time. | A holder's offer cannot wait, so two hospitals of four would still be missing. |

**What waiting costs.** A site that sets `min_serving_share = 0.9` already lets the fence wait, so we ran that design once beside the default. It refused no prediction, and the fence took 8.8 s. By default, 213 of 314 predictions were refused over 6.6 s, and the fence took 0.4 s. We keep the prompt fence.

**What stand-ins did.** We built the first design, in the commit "Try letting a hospital's last whole contribution stand in while its successor travels". Each offer named the last erasure that it was clean of, and a site kept another hospital's last whole contribution while that was unchanged. In one run, none of 286 predictions was refused, and the fence took 0.9 s. But such a mixture is served under a name that leads to the new version's contributions, and not to the stand-ins that gave the risk. Nor does the ledger show what served after the fence. A wrong lineage is worse than a refusal, so we took it out again.

**What is left since [members are handed over](../decisions/one-handover.md).** With 140,000 records in place of the script's 60,000, four runs on 10 Mbit/s refused nothing, and the erasure took about 7 s. The script's first load leaves the members' share just under 0.005, so they are not handed over, and its second takes them over that line.
So the refusal now needs a load that first makes the members matter, or a link on which they take over ten seconds.

**Two more attempts.** Both let a site that would refuse keep the version that the erasure has ended.

| the site keeps it | result on 10 Mbit/s | why we took it out |
|---|---|---|
| for its whole lease (0fa87a2e) | Three of the four sites refused nothing, and the erasure took 6 s in place of 0.8. | The fourth refused for 6 s. A site that got no members also held a fence up for a lease. |
| for ten seconds (9a2de33f) | Six runs of twelve refused nothing. | In the other six, one site refused for 6 s. |

That site seems to get a version in which no member is on its way: a holder without a handover first offers only the members that the others have, and its new ones look untrained. Waiting for those too would hold up every slow learner's fence.
We first guessed that the rules lose track of a version which the site has put off. A wait that rested on that guess (26675f85) changed nothing.

**What would do.** Handing members over whenever their weight is over 0.05, however few their records, would end the first case. It would also make small hospitals' fences wait for members that add nothing. For the second case, more is needed.
A hospital could go on offering its old members until the others have fetched the new ones. That needs two members for each shard in the engine, a fetch ahead of the version, and a rule for sites that never catch up.

**Test.** `erasure_while_members_travel_stops_predictions.py` is an expected failure.
