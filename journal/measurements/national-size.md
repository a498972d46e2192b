# National size: what was met

The target is 60M identifiers, 500M records and ten years. [The decision](../decisions/filling-and-rebuilding-a-hub.md) has the changes, and what each gained by itself.

## Each target

"Busy" is a single run on a 32-core machine under a load of 30 to 130. "The cluster" is three hubs of 8 cores with 400 sites, 40 ms apart, before a link's lookups, a replay's merges and a site's loading were changed.

| | at 58204880 | to reach | now | verdict and cause |
|---|---|---|---|---|
| an emptied hub at 60M is voting again | 36 minutes, writing 193 GB | 4 minutes | a third of the bytes at 10M; 73 GB by a model of 60M | **Missed.** It still replays, and the 36 minutes were never the whole of it: on the cluster a hub fetched its archive at 1.7 MB a second, which would take 50 minutes at 60M before the replay begins. Only a copy of a peer's database and archive can reach the target, and that was not built. |
| enrolling, up to 60M | 82,000 a second, falling to 48,000 by 3M | 200,000, level | 67,000, level from 2M to 60M, on the cluster | **Level, but missed.** The leading thread was a quarter busy, and the one thread that merges the database 75 to 90%. |
| linking, up to 60M | 40,000 a second, falling to 28,000 | 100,000, level | half the leading thread's time for each link, at 2M, busy | **Missed.** One thread looks each identifier up about ten times. It was not tried beyond 2M. |
| a registry's first list, of 4M | 73 s for each million | 2 minutes | 18 s for the first million, of people whom nobody holds, busy; 337 s for 3.9M on the cluster | **Missed** at size. Nothing here was aimed at it. |
| other erasures' longest wait during any of those | up to 6 s | 1 s | 0.8 s while enrolling, 1.3 s while linking, 0.9 s during a list; one hub, busy | **Missed for links** on a busy machine. It was not measured at 60M. |
| a site's start after that list | 10 s for each million | 2 s | 2.7 s after one million, busy | **Not tried.** A start still replays every request. The gain is from earlier work. |
| one site: loading on 8 cores | 167,000 rows a second, writing 8 times what it keeps | 800,000, and 3 times | 1.4 times the rate before, busy | **Missed.** A portion's patients now share the site's threads, but portions are still written one at a time. The writing was not changed. |
| one site with 100M records: restart; memory; a storm of 50,000 | at 19.5M: 14 s; 1.06 GB; 4.7 s | 10 s; 2 GB; 3 s | at 500,000 patients: 15% less processor time, and 19 to 29% less memory, busy | **Not tried** at that size. Both grow with the patients, so both would be missed. |
| after ten years of entries: a hub's restart; an old certificate; its disk | not measured | 10 s; 100 ms; under 20 GB a year | | **Not tried.** The disk is known to miss, at [35 GB a year](../decisions/a-hubs-database.md#should-a-fence-keep-every-hospitals-signature). |
| 140 of 400 hospitals are away, and return together | tried once, at 20M records | all is complete 10 s after | 11.7 s with 137, [on the cluster](where-the-time-goes.md#every-run) | **Missed,** in one run. That includes their start, at 15 or 16 to a machine. |
| a hub's and a site's memory in an hour of steady work | never shown to level off | level | | **Not tried.** |
| predictions for each core-second | 11,000 to 13,500 | 20,000 | | **Not tried.** |

## What was not measured

Old and new were not timed alternately on an idle machine. On the busy one, the replay of 10M took 270 s by the clock before, and 182 s and 196 s after, so no figure here says how fast a rebuild now is.
To find out, run these with each release in turn:

    tamsin-lab history --identifiers 10M --requests 600k --batch 1000
    PYTHONPATH=tests/known_bugs/support python scripts/fill-federation.py
