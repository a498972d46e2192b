# One leading hub, and three ledger writes for an erasure

## The problem

An erasure has to be ordered against enrolments, versions and leases, by hubs that may be paused, cut off
or restored from old disks. The starting design let any hub grant leases and left open who merges. etcd 3.4,
which Debian ships, can serve stale reads and lose watch events, so nothing could rest on either.

## Options

These were weighed on paper, before any code; only the chosen one was built.

| option | why not |
|---|---|
| Every hub serves some sites, and all write to the ledger | Contributions live in memory only, so each would have to be sent to every hub, or between hubs. Writers would also lose compare-and-swaps to each other exactly when load is highest. |
| One key for each request in etcd | A storm of 5,000 is 40 transactions at etcd's limit of 128 operations, there is no single order to sign, and the embedded ledger would need a second design. |
| Every site follows the whole log | A site would see the other hospitals' pseudonyms, and work for an erasure would grow with the number of sites twice over. |
| **One leader, one write in flight, each write a batch** | Chosen. |

## What was chosen

The leader builds one entry from everything that is waiting, appends it by compare-and-swap, and only then
speaks. That one rule gives acknowledgements, leases and linearizable reads; a write with nothing to say is
a *touch*, which adds no entry. Batching needs no timer, because whatever arrives during a write goes into
the next. An erasure is three writes (`Erase`, `Publish` with its attestations, `Fence`), and a storm is not
many more.

Three details turned out to matter.

- **Include a contribution that is behind.** The starting design included one only if no later erasure named
  its site. Under a steady trickle into one site, every contribution would arrive just too late. Instead each
  slot records the log index that it is clean through, which only rises. An erasure is cleared when all its
  holders' slots have passed it, so a slow site holds up only its own patients.
- **A busy holder is not a silent one.** Withdrawing every holder that takes over a second would, in a large
  storm, withdraw all of them and refuse every prediction. A silent holder gets one second; one that still
  asks for leases gets ten.
- **Sites stay connected to every hub.** Dialling the next hub only after the leader has been silent would
  spend most of a lease on timeouts. A new leader instead greets the links that it already has.

A lease belongs to one *run* of a site's process, not to the site. Otherwise a copy restored on a second
machine could sign that it had left a version which the original, cut off, was still serving. The cost is
that a site's restart delays fences by what is left of its old lease.

## What it costs

A change of leader makes every site send its contribution again, and erasures stall until they have.
[docs/benchmarks.md](../../docs/benchmarks.md) has the figures.
