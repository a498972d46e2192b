# How long does each command and route take?

We timed each once, with 40 sites, 3 hubs and 1M records. The machine had a load of about 200 and gave the whole federation roughly two cores,
so the table shows outliers and nothing finer. Brackets have the command's own processor seconds.

| command | small, s | large, s |
|---|---|---|
| `init`, 43 nodes; `synth`, 1M records | | 0.21; 0.98 |
| `plan`, for the defaults and for 400 sites with 45,000 requests a day | 1.5 (2.2) | **25.8 (64)** |
| `load`, of one site's CSV and of all sites' | 0.98 | 7.5 |
| `load` of FHIR, 20 observations | 0.54 | see below |
| `predict`, one hour and 5,000 stays | 0.03 | 3.3 (0.4) |
| `evaluate`; `standby install`, 5,000 stays | | 5.5 (2.8); 1.6 |
| `erase`, one patient and 5,000 | 0.32 | 2.7 |
| `erase --dry-run`; `missing`, 5,000 | | 0.44; 0.09 |
| `verify`, one file and 5,000 | 0.03 | 5.8 (7.4) |
| `status`, of a site and of all | 0.09 | 0.47 |
| `export`; `trail`; `audit`, after the storm | | 0.76; 0.23; 0.47 |
| the lists of tokens, systems, drafts and proposals; `model status`; `lease` | 0.03 to 0.05 | |

| route, through the Python client | one, ms | 5,000, ms |
|---|---|---|
| look up; find; preview | 10; 12; 31 | 139; 114; 197 |
| placements; missing | 3; 4 | 10; 15 |
| link; withdraw; charts | 19; 19; 23 | 192; 212; 677 |
| the whole audit trail | | 85 |
| 26 other GET requests | 1 to 27 | |

We did not time the commands and routes that change membership or the model, recovery, approvals, search, the reading of lists, or CDS Hooks calls.

## FHIR import

Reading 1M observations took 9.4 s on one thread, and the target was 2 s. Lines are now parsed and mapped side by side, in batches, and applied in their order,
so results and messages stay the same. **That misses the target.** At high load the ordering thread still uses 3.0 to 3.8 processor seconds, of 7.3 to 9.1 in all,
and we have no figure from an idle machine. That thread spends about 40% on hash tables, chiefly that of observations' ids, and most of the rest on fresh pages and on freeing lines.
Hashing each id where its line is parsed is the next step.

## Gaps that remain

`plan` simulates every layout on several numbers of cores, already in parallel. It is run once, so we left it. Linking took 10.5 s for 200,000 ids at 6881317d, and we did not work on it.
