# What did independent tests make of 50c21acd, and of the fixes after it?

Each test was made by somebody who had written none of the code, on real processes. Each find repeated, and passed without its trigger. [The index](../README.md#bugs) has the bugs' pages.

## Four tests of 50c21acd

| part | finds | what passed |
|---|---|---|
| The core | Four, all in d5d8d780 too. None loses data. | 13 of 19 random histories of operators, 80,000 owed erasures, and the return of a trail of 50 MB. |
| Clients and connectors | Eleven, nearly all about series of FHIR exports | 130 random FHIR histories, 105 variants of files, 18 cases of the console, and the bounds on approvals and certificates. |
| The operator's tools | Five, three of which need every node restored | Three upgrades from d5d8d780 under load with a lost ledger afterwards, and 15 random runs of the runbooks. |
| The latest fixes to members, layouts and workers | Seven, three of them new with the fixes | Reprieves through 36 faults and 24,552 predictions, and an upgrade with a waiting candidate. |

**All three runs of the check of promises failed,** each with one violation, and none was repeated.

| seed | learner | requests | promise | cause |
|---|---|---|---|---|
| 201001 | `ridge` | 825,727 | 81 | [A lookup waited for a complete erasure.](../bugs/lookup_waits_for_an_erasure_that_is_complete.md) |
| 201002 | `mlp` | 896,343 | 130 | [The judge was wrong.](fifth-reading-of-the-fault-tests.md) We have not judged that record again. |
| 201003 | Python, with some of the faults | 557,959 | 78 | [A hub was ready too soon.](../bugs/hub_is_ready_with_a_stale_ledger.md) |

Other runs failed too:

- Of ten runs of an outside checker with overlapping faults (seeds 201011 to 201020; 1,196 faults), one was clean. Seed 201012 met [two etcd clusters](../bugs/members_of_two_etcd_clusters_wait_for_ever.md). The others flagged documented behaviour, such as exit code 4 of `verify`, or their own implausible load.
- Five histories of operators failed through their oracle. Seed 26 twice gave a false `records_missing` after a stay's erasure and restores of site and hub, which nobody has traced.
- Four further upgrades failed because their checker expected too much. Their risks and statuses were unchanged.
- Two runs of the runbooks had erasures come back as `not_found` after every node was restored, and one had a probably false `links_lost`. Neither is traced.

## Four tests of e79c60db

| fixes | finds | what passed |
|---|---|---|
| Series of exports, and the check before a load | 20, of which seven are regressions from d5d8d780 and one needs an older folder | 20 of 24 random series of eight nights. |
| Restored trails, merges and long requests of links | Ten, at least three of them new with the fixes | 1,008 cases of reused ids, aliases through upgrades, and deadlines under wrong clocks. A fuzzer flagged 26 of 5,000 restores, of which four look like finds. |
| Consent to a halt, removals, etcd and waiting lookups | Eight, four of them new by reading | Seven upgrades from d5d8d780 under load, with 24 lost ledgers and 3,161 erasures, though risks were not compared. So did 56 rounds of hubs' snapshots and wipes. |
| Learners' errors, audits, candidates and layouts | Nine, five of them new | 67 rounds of audits under kills, and 360 random steps of layouts and candidates. |

**Four fixes did more harm than their bugs, and are undone.** Those bugs are open again.

| fix | what it caused |
|---|---|
| [Falling back on the federation's layout](../bugs/held_back_layout_takes_over_after_a_lost_disk.md) | An erased patient could decide which layout served, so the erasure was not exact. |
| [Keeping removals beside the audit trail](../bugs/restore_of_every_node_undoes_a_removal.md) | The removed hospital's erasures and withdrawals were lost. |
| [Reading the manifests beside named files](../bugs/named_files_still_hide_their_manifest.md) | Honest series were refused, and an old file took a newer export's time. |
| [Counting what a later full export lacks](../bugs/later_full_export_hides_a_missing_deletion.md) | An honest increment was refused, with advice that removed confirmed records. |

The last two guessed at what the files did not say.

## The earlier scripts

Of 268 scripts, 259 passed as they are on 50c21acd, and as many on e79c60db.

- Four did not pass at d5d8d780 either. Two speak an old wire format, one expects a recovery to reopen complete erasures, and one takes a cache that fills for a leak.
- Three no longer reach their checks. `init` refuses [the pipeline](../bugs/listed_pipeline_serves_other_risks.md) of one. Adapted copies of the others pass: that of [a lost request](../bugs/request_that_the_trail_remembers_is_dropped.md) counts only requests, and that of `found_backup_reopens_complete` writes the loss off before it expects a completion.
- One demands answers from `mlp` in a storm on narrow links, where about 89% of the predictions are now [refused by default](../bugs/storm_loses_accuracy_silently.md).
- On 50c21acd, `busy_ray_node_never_starts_a_worker` ran out of time at a load of about 100. Its one worker had not been ended, and shared its core with other work. It passed on e79c60db.
- On e79c60db, `hub_with_hung_disk_counts_as_voting` did not reach its check, as in one run of four at d5d8d780.

The simulator kept every promise in 25,000 new seeds, from 31000000, on 50c21acd. We stopped that run and one of the planted bugs to free the machine.

## Leads

- A site of d5d8d780 refuses the charts that this release's `tamsin load --as-of` sends for an undated export, by reading. Nobody has run the new check of a load against such a site.
- A restored hospital's trail goes unheard if its removal has survived at another node.
- `are_links_shown` is never reset, which may matter after a second restore of the hubs. A registry's lost departures are not noted as unsearched. `NamedAliases` is no longer pruned.
- A refused withdrawal clears the trouble `withdrawals_lost`. A site lists more drafts after a recovery.
- The status advises `--nothing-restored` under `wait_for_all_sites`, where that does nothing. A forgotten newcomer's status gives no cause.
- An audit whose worker is killed can exit with 1, which is also the code for a failed site.
- A patient who joins a Group after its `_since` may lack her first hours. A lone trailer, or one in the middle of a list, passes as a patient.
- `Client.predict` raises for `Decimal` values. The console's "will not be found" ignores unknown rosters.
- A load with 4,800 stays that are also stored under another patient took two minutes in a development build.
- Nobody tested CDS Hooks, sign-in, webhooks, alerts, an external etcd, or successors under overlapping faults.
