# What did independent tests make of the later fixes?

Seven tests ran real processes, and found 44 bugs. Each bug has its page. The failed runs are here too.

## Three tests of dadfc442

**The core** gave seven bugs, four of them after a restore of every node.

| run | result |
|---|---|
| The check of promises, seed 83001, 79 faults | It kept all 70 promises. That seed had failed on eb25058b, probably through [a newcomer's first load](../bugs/newcomers_first_load_precedes_its_copies.md); the logs of that run are gone. |
| Seed 84001, `mlp` | **It failed** promise 75 eight times. The check gave only the founders `min_serving_share = 0`, and the newcomer refused as promise 22 says. The check now gives the newcomer that setting too. |
| Seeds 84003 to 84005, other learners | They broke nothing, but had only 13 to 18 faults each, and so were incomplete. Seed 84002 was stopped after four minutes, to free the machine. |
| Another checker, seeds 84101 to 84106 | It passed, with 3,254 erasures and 62 lost ledgers. Nobody planted violations to test it. |

**Clients and connectors** gave nine bugs. The Python client kept its promises through 113 kills and pauses. Of 184 data frames, 163 loaded alike, 17 were refused clearly, and four took the documented UTC day.
Two of 17 random resends left wrong dates. One of them, seed 3, left four patients wrong with no alarm on an emptied disk, and was not traced.
Of 77 tests of d5d8d780, five failed against the new program, and another hung. The changelog announces all six changes.

**The operator's tools** gave three bugs. These passed: 63 untidy upgrades from all three releases, each followed by a lost ledger; 24 histories with the runbook's backup and restore; and four upgrades node by node under load.
One history, seed 123, gave a false `records_missing` after a restored hub, which another resend ended.

That test also watched one hub and two sites through 95,160 erasures at a constant number of stored patients. No prediction was refused, and no process gained descriptors.

| at minutes 3, 21 and 39 | memory, MiB | disk, MiB |
|---|---|---|
| hub | 40, 60, 90 | 8, 57, 103 |
| first site | 119, 127, 130 | 39, 64, 90 |
| second site | 131, 128, 136 | 40, 64, 89 |

The hub's memory did not level off. Its cache of 192 MiB has no setting and never filled, so the run cannot tell a leak from that cache.

## Four tests of 24deac5e

| fixes | bugs | what passed or failed besides |
|---|---|---|
| Erased charts and likely matches | Eight, of which four erase a stranger. One is new with the fixes. | Ten of 539 random scenarios failed. Eight resemble those bugs. In two, a draft that would erase no records kept an erasure open. |
| A stay's aliases, resends and series of exports | Seven. One is new with the fixes. | Write-offs held through 240 operations with faults. Of 1,020 resends, 92 ended with old values or dates, 66 of them with no alarm. Those that were read were two of the bugs, or the known limit of undated values. |
| Travelling members, learners and standbys | Six. Four come of our fixes. | Two runs with 28 faults served no stale version, and matched a twin. |
| Welcomes, trails and registries | Four. One is new with the fixes. | Erased stays held through 112 faults and two upgrades, and registries through 60 random histories. |

## All the scripts of d5d8d780, on 24deac5e

Of 268 scripts, those of earlier fixes included, 258 passed as they are.

- Three still showed their bugs: [an absent hospital](../bugs/absent_hospital_halts_all_on_return.md), [a refused load](../bugs/refused_load_makes_hospital_a_holder.md) and the hub's memory.
- Three could not run at d5d8d780 either. Two speak an old wire format, and one expects a recovery to reopen complete erasures.
- Three no longer reach their checks. `init` now refuses [the pipeline](../bugs/listed_pipeline_serves_other_risks.md), a [lost request](../bugs/request_that_the_trail_remembers_is_dropped.md) adds a line that the script counts, and an erasure that finds nobody waits for an unsure hospital.
- One demands answers from `mlp` in a storm, where 774 of 919 predictions were refused by default. A copy with `min_serving_share = 0` had none of 918 refused.
