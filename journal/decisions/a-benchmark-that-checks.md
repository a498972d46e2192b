# A benchmark that stands outside, and checks the answers

**Problem.** The number that we work to is the slowest 1% of erasures in a storm, under load. It is easy to flatter: a client
that waits for each reply offers less load just when the system stalls, the hub's own timestamps leave out the way there and
back, an id that nobody holds completes at once, and a system that skipped the work would be fastest of all.

**Choices** (8b66296). These were reasoned, and the alternatives not built.

- *Times run from when a request was due to when we saw the result.* Completion is learnt by asking, with a rest as long as
  the last lookup took, up to 50 ms. `?wait=complete` would be sharper, but hides the acknowledgement and, in a storm,
  every wait but the longest.
- *Connections to a site are bounded and opened beforehand,* and queueing for one counts as latency. Otherwise a stall
  would be answered with a flood of TLS handshakes, and we would be measuring that.
- *Taint is judged by checkpoint, not by version.* "A version seen before the request must not be seen after the fence" is
  simpler and wrong both ways: a version that another erasure has rolled back may be clean already, and a new version
  may still hold an old checkpoint. So each version that answered is followed to its checkpoints.
- *The full retrain comes last,* by restarting every site without its checkpoints. It gives F on the same machine in the same
  minutes, and it must arrive at the version that 30,000 erasures left, which tests exactness at full size for nothing.

**What the first full run taught** (44f0fee; 40 hospitals, 3 hubs, 12M records; a 32-core Xeon VM with a load average near 100
from other work). No promise was broken, and the storm's p99 was 945 ms. But predictions during it showed a p99 of 579 ms, and
the generator's own lag, which is reported beside it, a p99 of 255 ms: on shared cores much of what it sees is its own wait
for a processor. Prediction latency means little unless that lag is small.

Two things were wrong in the benchmark itself. The hubs' peak memory *fell* from 123 to 91 MB during the run, because the hub that
was killed took its peak with it; and etcd was not counted at all. Both are counted since c23c459.

**Can the whole-process tests fail?** I broke three things at once, without committing. With the lease's expiry ignored, the
paused bystander answered from a fenced version and its test said so. With the purge skipped, the byte scan named the files at
both sites and the mirror. With one stay left out of each subtraction, the exactness test failed, though not as I had expected:
the federation never settled, so the comparison with the twin was not reached.
