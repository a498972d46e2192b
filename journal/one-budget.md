# What may one hospital's members cost the others?

**The problem.** Each bound covered one item. The plan bounded a hospital's bytes, the hub had a cap of its own on all hospitals, and the interpreter bounded one member.
So an honest plan of 20 MB a hospital was accepted at 16 hospitals, and after the switch the hub relayed nobody, not even the base. And 500 members of 1 kB,
each within its bound, took gigabytes at every other site.

**The decision.** One `Budget` of relayed bytes, memory and operations covers all of a hospital's members, and `Budget::spend` is the only check, at the proposal, the sender,
the hub and the receiver. The base is outside it: hubs allow 8 KiB on top, and a compile-time assertion holds `ridge` to that. Time is a count, because sites that went by a clock
would serve different functions under one version.

| question | chosen | rejected |
|---|---|---|
| a hospital joins a full federation | each gets the lesser of the plan's budget and an equal share of the whole, and trims its own members | refusing the newcomer, which makes membership wait for a change of model |
| a hospital's own members do not fit | they serve nowhere | keeping them at home, as before, which leaves that site's memory unbounded |
| another hospital's do not fit | all are refused at the first that does not, since an honest site sends none | skipping it and reading on, which lets 500 members each be compiled |
| how many hospitals a receiver divides by | those in the version | those that belong now, which would give one version two functions |
| the cost of a member that stays at home | the worker runs it once in ONNX's reference evaluator: 12 ms for `gru.py` on a busy 32-core VM | a quarter of its size times its window. That was our first version, and a small graph that makes a huge value escaped it |

The budget of a serving model spec cannot be lowered: a site that read the same version again would leave out members that it had served.

**Directions.** A site swept seven values of each directed input, and a member that dipped between two of them passed. No sweep can do better, so shared members are never shown
such an input. The sweep remains for a hospital's own `monotone` learner, where it catches a forgotten constraint.

**Not measured:** how well the count predicts time. Its weights (64 for each number that a shared network makes, 8 at home) are estimates.
