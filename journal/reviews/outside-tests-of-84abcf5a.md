# What did independent tests make of 84abcf5a, and of the fixes after it?

Each test was made by somebody who had written none of the code, on real processes. Each find repeated, and passed without its trigger. [The index](../README.md#bugs) has a page for each bug.

## Five tests of 84abcf5a

| part | finds | what passed |
|---|---|---|
| The core | Eight, five of which the test of the operator's tools found too | Six of twelve runs with overlapping faults (seeds 4101 to 4112; 378,553 requests and 988 faults), 44 of 70 histories of operators, and 9 of 15 runs with members. |
| Clients and connectors | 13 | 310 faults under load with seeds 3 to 5, 246 histories of registries, and 436 variants of files. |
| The operator's tools | 13, nine of which need every node restored | Six upgrades from d5d8d780 under load, each with a lost ledger afterwards, changed no risk, record or erasure's time. 618 random steps of operators lost nothing. |
| The latest fixes to charts and resends | Four | 75 cases of late numbers, 600 histories of write-offs across upgrades, and 630 random graphs of links, of which three completed early. |
| The latest fixes to learners and workers | Five | Under `hidepid` a site starts in 1.2 s instead of 0.1 s, and an erasure after a killed supervisor takes 13 to 17 s instead of 4 s. |

**Both runs of the check of promises failed,** and neither was repeated. Seed 101001 had one violation in 967,330 requests: a hub without a quorum took just over three seconds to stop.
With seed 101002 and `mlp`, the judge of promise 130 crashed. A mended copy showed 794 answers that lacked a warning while a recovery had left a hospital out. All three causes are fixed.

Other runs failed too:

- Of the runs with overlapping faults, 4102 met the slow stop. Their checker's own errors or documented behaviour failed 4101, 4107, 4108, 4110 and 4112.
- Of the operators' histories, 13 met the finds, 12 failed through their harness or documented drafts, and the harness of seed 73 died for an unknown reason.
- Six runs with members had their twin's risks and version, but other counts of shards. The likely cause is an empty hospital's old layout, which is not traced.
- The clients' seeds 1 and 2 each flagged a registry's departure that a cancelled draft had probably restored by design. Their checker then excused that case, and nobody has read that change.
- Three FHIR histories refused unchanged labels after a stay's start had moved back, and one changed a row. Neither is traced.
- Two runs of the operator's tools gave a false `records_missing`, which looked like a known issue.

## Three tests of c5c58c2f

All the project's checks passed on that commit.

| fixes | finds | what passed |
|---|---|---|
| Series of exports, readers and clients | Twelve, nine of them new with the fixes | All 39 earlier scripts, 1,939 stays of random nightly histories, and 1,500 flipped bits of Parquet. |
| Histories, write-offs and rewritten numbers | Six, two of them new | 33 of 34 earlier scripts, and 27 random runs of restores. The other script expects an erasure to end as `not_found` beside an unsure hospital, which promise 63 forbids. |
| Reused ids, standbys and raising learners | Six, three of them new | All 44 earlier scripts, and 292 erasures in random chains. |

After an upgrade from d5d8d780, 236 of 2,910 random stays were refused on some night. Each had [a cancellation that the earlier release had loaded](../bugs/reinstated_encounter_is_refused_for_good.md).

## A test of 7150419f

It took the fixes to resumed hubs, refused loads and restored trails, and found five near relatives of their bugs. Two upgrades from d5d8d780 under load passed, each with a lost ledger afterwards. So did 43 of 47 earlier scripts.
Three of the others no longer reach their checks. `hub_with_hung_disk_counts_as_voting` failed in its set-up at a load of 105, and passed when it was run again, which explains nothing.

## Leads

- Two loads that got no answer ended as `erased`. Nobody checked whether they had stored anything.
- A draft that an upgrade or a recovery renames gets a new `created_at`.
- Sending a lost correction of a chart again ends the trouble, but its match still becomes a draft. An approved draft's restored erasure is also reported as `requests_lost`.
- `tamsin status` says "Start it" of a running site that needs `tamsin recover`.
- Around a hospital's joining, 1,611 answers lacked `partial_model`, which the judge excuses.
- Erasing one stay names unrelated hospitals with unexplained patients as unsure.
- A draft that names only `412345.0` gains the real patient if an index links the two meanwhile.
- Named files of an export that has only a log, or several manifests, probably lose their time.
- `--fhir-replace` may refuse the newest series of separate exports of vital signs and laboratory results.
- Restoring a whole site's folder replaces `trust.json`, and so loses a frozen audit's lock.
- With `min_serving_share` above 0, a site may be ready for a candidate whose shards have too few septic hours.
