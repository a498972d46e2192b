# What may one hospital's members cost the others?

**The problem.** Each bound covered one item. The plan bounded a hospital's bytes, the hub had a cap of its own on all hospitals, and the interpreter bounded one member.
So an honest plan of 20 MB a hospital was accepted at 16 hospitals, and after the switch the hub relayed nobody, not even the base. And 500 members of 1 kB,
each within its bound, took gigabytes at every other site.

**The decision.** One `Budget` of relayed bytes, memory and operations covers all of a hospital's members, and `Budget::spend` is the only check, at the proposal, the sender,
the hub and the receiver. The base is outside it: hubs allow 8 KiB on top, and a compile-time assertion holds `ridge` to that. Time is a count, because sites that went by a clock
would serve different functions under one version.

| question | chosen | rejected |
|---|---|---|
| a hospital joins a full federation | each gets the lesser of the plan's budget and an equal share of the whole, and trims its own members (*overturned below*) | refusing the newcomer, which makes membership wait for a change of model |
| a hospital's own members do not fit | they serve nowhere | keeping them at home, as before, which leaves that site's memory unbounded |
| another hospital's do not fit | all are refused at the first that does not, since an honest site sends none | skipping it and reading on, which lets 500 members each be compiled |
| how many hospitals a receiver divides by | those in the version | those that belong now, which would give one version two functions |
| the cost of a member that stays at home | the worker runs it once in ONNX's reference evaluator: 12 ms for `gru.py` on a busy 32-core VM | a quarter of its size times its window. That was our first version, and a small graph that makes a huge value escaped it |

The budget of a serving model spec cannot be lowered: a site that read the same version again would leave out members that it had served.

**Directions.** A site swept seven values of each directed input, and a member that dipped between two of them passed. No sweep can do better, so shared members are never shown
such an input. The sweep remains for a hospital's own `monotone` learner, where it catches a forgotten constraint.

**Not measured:** how well the count predicts time. Its weights (64 for each number that a shared network makes, 8 at home) are estimates.

## One item, or one moment

A second reading from outside found three bugs with the cause that this entry began with: a bound or a count was taken for one item, or at one moment.

| finding | now | rejected |
|---|---|---|
| The plan was checked for the hospitals of its day. A third hospital left each less than one member, and with no base all predictions stopped. | Each signature of an invitation or a plan counts the hospitals and the approved, unused invitations. The invitation carries the limit, so the hub also stops two that were approved at once. | letting hubs work out the limit: they cannot read a model spec |
| One member of 32 gave a risk, and the reply said 32 of 32, because hubs counted checkpoints. | A manifest lists its trimmed shards, and a version has each hospital's count. A site takes off what it refuses or leaves out, and each risk the members that abstained. Without a base, that count is held to `min_serving_share` and warned of. | marking a trimmed shard as out of service, which we built first: its checkpoint left the ledger, and the audit failed |
| Memory was charged for one run, and a batch made one on each thread. | Members run only on a limited number of runners, which all predictions, batches and versions share in order of arrival. The limit is what the budget has left beside the members. With a budget of 50 MB and a run of 48, the site's peak was 108 MB before an 800-row batch and after it. | one run of each member at a time, which would slow a site that has memory to spare; charging a run for each core, which gives sites different verdicts |

**Not covered.** While a prediction on an old version ends, the members that the new version replaced are still loaded. A plan and an invitation that get their last approvals at the same moment, at different
sites, are each checked without the other. Hospitals then trim, as they do for a layout of their own, and their replies say so.
