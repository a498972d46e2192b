# Why there are no FedAvg rounds

**Problem.** Federated averaging is the usual way to train across hospitals: each round, every site starts from the merged model,
trains a little, and sends the result back. Could we shard and slice inside that?

**No, because of what a round carries.** The model merged after a patient's first round depends on that patient, and every shard at every
site starts the next round from it. To be exact, an erasure must then replay every later round at all 40 hospitals. The patient's own shard
is 1/800 of that work. At 2,000 erasures a day the federation would never finish a run, and a hospital that is down would hold up every erasure, even of
patients it never saw. This is an argument, not a measurement: we did not build it.

| way round it | why not |
|---|---|
| correct the stored updates instead of replaying (FedEraser) | Approximate. The result is not the retrained model, so no audit can compare them. |
| rounds within small groups of hospitals | The same cost, for each group; and a patient at six hospitals taints up to six groups. |
| one round only, to share a starting point, scaler or calibration | Everything trained afterwards has seen everyone. |

So nothing merged ever flows back into training, and the merge is one round, computed afresh for each version.

**What that gives up** is the hope of reaching the pooled optimum. For an ensemble the loss is real ([mlp-ensemble.md](mlp-ensemble.md)).
For the default learner it is nothing: its one-round merge *is* the pooled fit, but for the noise. And the pooled logistic model that rounds would
approach scored 83.4 against its 84.05 ([a-learner-that-subtracts.md](a-learner-that-subtracts.md)).
