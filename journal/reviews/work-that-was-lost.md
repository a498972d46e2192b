# Work that was lost

After 0718e156 we built most of what the release 0.2.0 was meant to have, and then lost all of it. **None of that code is in this history.**
This page keeps what it taught us. It is written from our notes, and its figures cannot be reproduced from this repository, so no other page relies on them.

## How it was lost

Many changes landed on the main branch, each with its own tests, while no whole run of the checks passed. One run failed four tests of the simulator. Another was starved by the work beside it, at a load of 450.
The machine was then restarted. The branch was checked as it stood, failed, and was dropped, and there was no other copy.

**Our mistake was to let the main branch run ahead of the last whole run that had passed.** In the second attempt, changes landed on another branch, and the first such run began after a third of the time.
We also took on less, and kept a release build and a promise check out of `scripts/test`, since both had made it fragile.

## What it had reached

| | result |
|---|---|
| A storm of 50,000 at 400 hospitals, with 60M identifiers and 4M requests | It took 2.0 to 2.6 s in five runs, with no prediction refused. The leader sent 9 to 18 MB of versions. |
| The same with the leader killed, on an earlier build | 4.9 and 5.4 s |
| A storm of 200,000, on that build | 7.6 s |
| 140 hospitals away | All was complete 22 s after their return. |
| An emptied hub at 60M | It voted again after 202 s, by copying a peer's database and archive. |
| A storm of 50,000 at 40 regional hospitals | 2.1 to 2.7 s |
| Its ledger work at 6M identifiers | 0.30 to 0.39 s |
| A storm with trees | 1.5 to 2.3 s, with none refused |
| A storm with `mlp` in 20 shards of 50 slices | 4.1 to 4.9 s |
| A site with 100M records | 1.25 GB of memory, and a restart of 31 s on a busy machine |

The storm's gains came from relaying bases through all hubs, flat rows for erasures, and one sealed roll for each list in place of a copy for each erasure.
It also had changes of hubs, staged upgrades, a signed file of evidence, and the day on which the office received a request.

## Faults that testers found in it

Whoever builds these features again should test these cases first.

| feature | fault |
|---|---|
| The file of evidence | It left out repeated requests and still verified, because it read them from the index that is kept for display, which holds 16 for each erasure. |
| The file of evidence | During a recovery that left a hospital out, its refusal blamed the site's address. |
| The day of receipt | The letter could misplace it. |
| Staged upgrades | A hub that was rebuilt without its setting of the release led too early, and stopped every hospital. Hubs that were restored from before the move stayed behind. |
| Keepers | Erasures stalled for 1.35 s while a frozen keeper was replaced. We suspected the leader, which sealed history in long steps, and did not confirm that. |
| Recovery | One took two minutes while a disk stalled. |

New seeds of the simulator failed four times in 153,000, twice through the product and twice through the oracle. We no longer know whether the product's two faults were older than that work.
