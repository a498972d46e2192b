# What did three more outside tests find in d5d8d780?

Earlier independent tests had left 152 scripts that fail at d5d8d780. Three further tests, each made by a model that had not written the code, looked for other bugs on the unchanged programs for 40 to 50 minutes.
They found 27 distinct ones. Each showed twice, and its script passed with the trigger left out. A find that is fixed has a page of its own, and an open one has its script in [tests/known_bugs](../../tests/known_bugs/README.md).

We also ran the 152 earlier scripts once, six at a time on a busy machine. 150 showed their bugs. `abandoned_standby_checks_kill_site` and `busy_ray_node_never_starts_a_worker` passed, so those two depend on the machine. A strict expected failure would be unreliable, and they have none.

## The core under faults

It found nine bugs. Four of them erase a twin or a stranger in plain use, and came from random charts and links, judged by a model of who is one person.

| run | requests | faults | verdict |
|---|---|---|---|
| `scripts/promises/check.py --seed 81001 --hubs 3 --sites 8 --learner mlp` | 1,121,384 | 71 | All 67 promises that it judges were kept, so it misses every one of these finds. |
| A second checker with overlapping faults, seed 8101, serving while retraining | 21,419 | 135 | Nothing broke. |
| The same, seed 8102, five hubs and lost ledgers | 35,986 | 115 | **48, 62, 65 and 152 broke** once each. |
| The same, seed 8103, ledgers lost in a row | 70,444 | 121 | **48 broke** seven times. |
| The same, seed 8104, with a hub's clock up to 7,000 s fast | 19,619 | 87 | **7 and 65 broke,** only where the judge compares a hub's time with the true one. |
| Random charts and links, seven runs, three with a lost ledger | about 54,000 changes | | They led to the finds about twins and about a false addendum. Two more runs failed by errors of the test. |
| Random loads, stays, drafts and layouts, then an audit and a twin, three runs | 9,570 | 52 | All passed. Six earlier runs failed by errors of the test. |

Known bugs break the promises that broke in seeds 8102 and 8103, but the single cases were not traced to them.
The records judged promises 1 to 11, 14 to 21, 26 to 28, 32, 33, 37 to 42, 45 to 55, 58, 59 and 61 to 85, and parts of 87, 97, 113, 150, 152 and 171. Nothing ran with 40 hospitals, a Python learner or a real loss of power.

These leads have no verdict yet. The first three were seen on real processes, and the rest come from reading.

- An erased chart that regains a number leaves that number's other carrier in no draft.
- One approval with the right `review` erased two of the four ids that were shown.
- A recovery changed one preview, and the count of charts that are set aside.
- `Remark::Bridges` also marks pairs with no erased end, so a confirmed link may never be followed again.
- Removing an absent hospital does not clear `absent`, so the ledger may stay in doubt.
- A chart whose only change is its time counts as a withdrawal, and so gets 503 while one of three hospitals is down.
- A `load` token's withdrawal that comes before its link withdraws nothing.

## Clients and connectors

It found twelve bugs. The worst erased the last patients of a list that had become a draft and was cancelled.
It found nothing in 1,686 erasures with webhooks under kills and pauses, in 94 variants of a table and a list as spreadsheets save them, or in erasing every patient under the two example learners.
611 random histories of FHIR exports led to two of the finds. It did not drive the console or sign-in.

These leads have no verdict yet. Only the first was seen.

- `Client.predict` raises `TypeError` for NumPy scalars.
- `erase --wait fenced` ignores `unfinished`.
- A second full export in a series is taken for an increment, so what the server has dropped stays.
- A location in intensive care that starts on a date alone takes its Encounter's time without a warning.
- A part of a Delta table with random prefixes is not refused.
- `export` takes its default end from the client's clock.
- A draft's "Compare" in the console can show its verdict for a list that was edited meanwhile.

## The operator's tools

It found seven bugs, one of which the test of clients found too. The worst let a restore merge another federation's audit trail, whose limit on age then erased real stays.
57 random sequences of backups, restores, recoveries, removals and upgrades gave no further find. Six of them stopped early by an error of the test.
Eight lost cases after a site's disk was lost together with the ledger, and the test did not check that a gap was marked. It did not try systemd, Prometheus, replacing a hub or quotas.

These leads have no verdict yet. The first three were seen.

- A removed hospital that is restored from a backup gets 503 from `tamsin audit`, and its status does not ask for `tamsin recover`.
- A removed hospital gets 403 from `tamsin export`, so its cases are in no export.
- With two of three hubs frozen, `tamsin status` times out and asks whether the site is running.
- A limit on age and the registries do not pass to a successor, and no guide says so.
- The runbook's restore accepts another federation's backup of the same node name.
- `verify --strict --json` prints `"valid": true` for a file that fails, and `audit --certificate` ignores an addendum's retired checkpoints.
