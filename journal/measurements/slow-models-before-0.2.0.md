# Slow models, as measured before 0.2.0

These runs stood in docs/slow-models.md until 0.2.0, and are kept here as they were written.

## The purge does not wait

The forecasts are of completion. Long before that, `purged_at` says when the last holder signed that its disks were clean.
[The journal](../decisions/purge-first.md) has the reasons, and this measures it:

```sh
tamsin-lab bench --hubs 3 --learner mlp --shards 20 --slices 50 --setting epochs=75 --scenarios storm
```

That is a storm of 5,000 at 40 hospitals with 12M records and 3,000 predictions a second, with `mlp` over the base and sites that answer as with `min_serving_share = 0`. It ran three times on
one 32-core AMD EPYC VM that did nothing else. The times are those at which a polling client saw each step.

| purged, p99 | fenced, p99 | complete, p99 | AUROC lost at the worst sample | samples | predictions refused |
|---|---|---|---|---|---|
| 1.4 s | 1.4 s | 60 s | 0.66 | 18 | 0 |
| 0.9 s | 1.2 s | 52 s | 0.35 | 20 | 0 |
| 1.1 s | 1.4 s | 46 s | 0.55 | 20 | 0 |

A site that trains all its 20 shards at once then needs about 320 MB. [What it costs beside the old design](what-sealing-and-a-base-cost.md).

## What a storm costs in accuracy

A storm erases about 160 patients at each hospital. It taints every large shard, and the small ones that escape weigh little. Under any layout, less than
1% of the weight is left to the members at the worst moment, so the model is then as good as its base.

With `mlp` in 20 x 50, that costs nothing on real patients, where the members add nothing. On synthetic
records with a sign that the base cannot learn, they add 2 to 3 points, and the storm takes all of those. Sites measure which case they are in, and refuse only in the second.

The plan assumes that the gain is a parabola in the weight, which is greatest at the full weight. In one of those runs the members added 5.7 points at their full
weight. From that the plan forecasts a storm's loss of 2.9, and 2.4 was measured. It does not know how much weaker your members get in small shards.

## The forecast against a real engine

The example `check_forecast` does the same with a whole engine, on a real disk and the real clock. Its learner sleeps, and an hour lasts 0.4 s. Each line is one run of three days
at one hospital, on a 32-core VM with a load average of about 100. The forecast comes first, and then what happened.

| shards x slices | cores | median wait | longest | a member serves | longest wait for a purge, unscaled |
|---|---|---|---|---|---|
| 100 x 4 | 1 | 15.6 / 16.4 h | 49.3 / 51.5 h | 63 / 62% | 39 ms |
| 20 x 10 | 4 | 7.2 / 8.9 h | 20.2 / 21.8 h | 44 / 41% | 72 ms |
| 20 x 10 | 16 | 2.9 / 3.4 h | 7.5 / 7.6 h | 69 / 67% | 50 ms |

The longest wait was forecast 1 to 7% too short, and the median up to 19%. At that scale a millisecond at the disk counts as nine seconds. A run of 40 whole sites before
release 0.1, with hospitals that differed fourfold in size, found the longest wait forecast 11 to 15% too short. **So leave a margin of 15%,** and plan for your largest hospital.
The forecast also leaves out the training of new records, which [adds a tenth](../bugs/storm_keeps_new_records_from_training.md) and one slice to a wait at most, and the time that a worker takes to start.
