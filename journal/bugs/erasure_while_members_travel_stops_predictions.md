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

**What would do.** A hospital could go on offering its old members until the others have fetched the new ones. That needs two members for each shard in the engine, a fetch ahead of the version, and a rule for sites that never catch up.

**Test.** `erasure_while_members_travel_stops_predictions.py` is an expected failure.
