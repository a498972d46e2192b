# Does Tamsin keep its promises, seen from outside?

[`scripts/promises`](../../scripts/promises/README.md) judges 78 of [the promises](../../scripts/promises/promises.md) from a record of requests and replies.
It was written from the documents by someone who wrote none of the fixes. This page has every run, failed ones included, up to [the overlapping faults](second-reading-of-the-fault-tests.md#the-runs).

## Why it was widened

The first checker had 28 kinds of fault. In 13 runs at 9c4fe45, with about 1.5 million requests, it found no stale prediction, early completion or erased stranger,
although that commit had bugs of all three kinds. It did not strike where they are. Most of those runs broke promise 20 or 52; their seeds were not kept.

It now has 47 kinds, and two more with a Python learner. They include a site left out of a recovery, a ledger that is restored or rolled back in place while its only witness is down,
a ledger lost together with a site, a newcomer, a list decided and then restored, read errors, full and unmounted disks, narrow links and a revoked token. It can run with a lone hub.
The clerks also send overlapping rows, cancel them, restore links and load eight shapes of FHIR export, and one stay is scored with and without its empty hours.
At 9c4fe45 it breaks 30 of the 42 promises.

The judge lost no rule. It has two allowances, both for new faults, which were narrowed after [a review](attack-on-hubs.md#the-judge-of-the-promises). While a site's reads fail, it may say that records are missing,
and may store a row again that it had. It may not lack records silently, and it must be whole within 40 s afterwards, with nothing sent again. A site that lost its disks together with the ledger is no longer
waited for as a holder. It must still say that records are missing, and an erasure that was acknowledged before the loss must still say `erased`.

## The runs

All were on one 32-core VM that was overloaded with other work, with 5 or 6 sites and 1.5-second leases. The learner is `ridge` unless another is named.
Where a run has few faults, they were chosen with `--faults`. A number in brackets counts the replies that broke that promise, and one bug can break thousands.

| commit | seed | hubs | faults | requests | erasures | promises broken |
|---|---|---|---|---|---|---|
| 9c4fe45, before the widening | 51301 | 3 | 28 | 152,527 | 1,915 | 3 (1), 20 (1), 21 (157), 52 (1) |
| 9c4fe45, while widening | 51302 | 3 | 6 | 38,572 | 987 | 1, 5 to 8, 15, 26\*, 32, 33, 37, 38, 42, 45, 59 |
| the same | 51303 | 1 | 6 | 96,775 | 2,529 | 1, 5 to 10, 14, 15, 19, 32, 37, 38, 45, 48, 53, 55 |
| the same | 51304 | 3 | 6 | 43,507 | 849 | 1, 5 to 9, 11, 15, 26\*, 33, 42, 45 |
| the same, Python; stopped† | 51305 | 3 | 7 | 78,512 | | 1, 5 to 10, 15, 17 to 19, 32, 38, 42, 45, 55 |
| the same | 51306 | 3 | 7 | 46,479 | 1,017 | 1, 5 to 11, 15, 17, 32, 37, 38, 40 |
| the same; stopped† | 51307 | 3 | 13 | | | not judged |
| 9c4fe45 | 51307 | 3 | 47 | 367,791 | 7,390 | 1 (1,162), 3 (4), 5 (2,070), 6 (1,994), 7 (86), 8 (220), 9 (847), 10 (13), 11 (70), 14 (1), 15 (17,550), 17 (2), 18 (560), 19 (1,642), 20 (1), 21 (8), 32 (6,345), 33 (4,342), 37 (214), 38 (10,852), 39 (1), 41 (162), 42 (3), 45 (4), 48 (110), 49 (9), 52 (1), 53 (1), 55 (2), 59 (1). The self-test caught all 42 lies |
| 9c4fe45, `mlp` | 51308 | 1 | 36 | 241,678 | 6,009 | 1, 5 to 11, 14, 15, 17 to 19, 32, 33, 37 to 39, 41, 42, 45, 48, 49, 53, 55, 59 |
| 643f478 | 51309 | 1 | 36 | 195,170 | 3,249 | 1 (745), 5 (122), 6 (119), 7 (85), 8 (347), 9 (233), 10 (6), 11 (4), 15 (9,415), 18 (235), 33 (97), 37 (83), 38 (53), 39 (3) |
| ebf38e4 | 51310 | 3 | 47 | 320,614 | 4,358 | 1 (1,303), 3 (7), 5 (52), 6 (51), 7 (43), 8 (117), 9 (353), 11 (46), 17 (62), 21 (7), 32 (996), 33 (22), 37 (104), 38 (57), 45 (1), 52 (1) |
| ebf38e4, Python | 51311 | 3 | 16 | 69,819 | 1,238 | 5 (54), 6 (53), 7 (6), 8 (53), 9 (1), all through the forgotten newcomer |
| 2b34834 | 51312 | 1 | 36 | 227,552 | 3,358 | 1 (99), 7 (9), 8 (50), 33 (18) |
| 2b34834, `mlp` | 51313 | 3 | 47 | 354,135 | 4,115 | 1 (135), 3 (8), 7 (2), 8 (18), 17 (427), 21 (22), 33 (66), 52 (1) |
| 5518e65 | 51314 | 3 | 47 | 306,082 | 4,587 | 1 (91), 8 (3), 9 (4), 11 (1), 33 (19), 37 (10). The self-test caught all 42 lies |
| 5518e65, Python | 51315 | 1 | 19 | 122,259 | 1,666 | none; it had neither `roll-back-past-request` nor `lose-ledger-and-site` |
| 2434bf3 | 51316 | 1 | 8 | 76,796 | 1,029 | 8 (11), 11 (2), 17 (732), 18 (1,054), 33 (96), 39 (2), 42 (1) |
| a1ee378 | 51317 | 1 | 5 | 37,014 | 456 | 33 (87) |
| a1ee378 | 51318 | 3 | 4 | 39,163 | 587 | 33 (58) |
| c79a756 | 61401 | 3 | 47 | 323,491 | 4,328 | 7 (7); 16 (40) and 17 (40), by [a mistake of the check](#two-mistakes-of-the-check) |
| c79a756, `mlp` | 61402 | 3 | 47 | 287,380 | 4,060 | 3 (2), 7 (3) |
| c79a756, `mlp-alone` | 61403 | 1 | 36 | 229,804 | 3,294 | 5 (3), 6 (2), 8 (2), 9 (11), 11 (1), 18 (2,753); 26 (4), by a mistake of the check |
| aabbf5c | 61501 | 3 | 47 | 379,223 | 4,470 | 17 (206) |
| aabbf5c, `mlp` | 61502 | 3 | 47 | 319,822 | 3,794 | 17 (140), 39 (1) |
| aabbf5c, `mlp-alone` | 61503 | 3 | 47 | 324,339 | 4,344 | 11 (6), 17 (1,334), 18 (1,281) |
| aabbf5c | 61504 | 1 | 36 | 245,208 | 3,379 | none |
| aabbf5c, `mlp` | 61505 | 1 | 36 | 222,392 | 3,312 | 17 (2,796), 18 (1,495) |
| aabbf5c, `mlp-alone` | 61506 | 1 | 36 | 240,834 | 3,177 | 5 (1), 9 (4), 11 (1), 17 (3) |
| aabbf5c | 61507 | 3 | 47 | 339,080 | 4,590 | none |
| aabbf5c, `mlp` | 61508 | 3 | 47 | 287,487 | 4,048 | 17 (106) |
| aabbf5c, `mlp-alone` | 61509 | 3 | 47 | 334,551 | 4,515 | none |
| aabbf5c | 62001 | 3 | 47 | 309,069 | 4,077 | 7 (6) |
| aabbf5c, `mlp` | 62002 | 3 | 47 | 295,355 | 3,891 | 17 (69), 39 (1) |
| aabbf5c, `mlp-alone` | 62003 | 1 | 37 | 253,238 | 3,334 | 11 (3), 17 (46), 18 (1,844) |
| aabbf5c | 62004 | 3 | 3 | 106,704 | 1,923 | 1 (23), 7 (2), 11 (5), 18 (1,772), 37 (23) |
| aabbf5c | 62005 | 3 | 1 | 30,377 | 318 | none |
| aabbf5c | 62006 | 3 | 1 | 56,315 | 406 | none |
| aabbf5c | 62007 | 3 | 48 | 319,307 | 4,349 | 17 (93). The self-test missed its lie for 33, which it had planted at a site that lost no disk; that is corrected |
| 769fc95, a debug build | 62008 | 3 | 48 | 324,114 | 4,119 | 17 (375), 32 (7) |
| the same, `mlp` | 62009 | 1 | 37 | 260,201 | 2,897 | 11 (1), 17 (64), 32 (9) |

\* The checker's own mistake. It gave the twin a newcomer too, whose noise comes from another key. The newcomer is now audited and then removed.

† The checker took old leases for a healed federation, and then waited for one that had halted. It now also wants an answer from the hubs.

## What it found

Up to ebf38e4, most violations were those of bugs that were known and not yet fixed; not every one was traced. From 2b34834 on, they began in the faults of this table.

| fault | promises | what happens | state |
|---|---|---|---|
| `hub-backup-from-lost-ledger` | 3, 21, 52 | A hub's backup from before a recovery had the longest archive, so it replaced the sound ledger. The first run met this by chance. | Fixed in bb55bee, and not seen in two runs since. |
| `roll-back-past-request` | 1, 3, 5 to 9, 11, 17, 18, 37, 39, 42 | The hubs are rolled back in place while the only site that saw a request is down. The others serve the fenced patient, store her records again, and do not know that site's drafts. | [Open](../bugs/rollback_in_place_serves_fenced_patient.md). Since 2434bf3 the request gets 503, not 404. |
| `lose-ledger-and-site` | 33 | The site serves with `records_missing` false. | [Since fixed for an empty disk](../bugs/records_lost_with_the_ledger_are_not_missed.md). |
| the same | 8 | The new certificate of a patient whom only that site held says `not_found`, while her status says `erased`. If the erasure was complete only a moment before the loss, the status says `not_found` too. | [Fixed](../bugs/not_found_after_holder_lost_its_disk.md) in a1ee378, and not seen in two short runs of it. |
| `leave-site-out` | 7 | A linked erasure is fenced while a holder is left out. Its status keeps that `fenced_at`, and its certificate has the time of the holder's return. | Seen at 2b34834, and [fixed](../bugs/certificate_has_another_fence_time.md) in 9d39b53. |

So a run with every fault is expected to exit with 1 until these are fixed. The faults stay in it, and the judge does not excuse them.

## After the last fixes

The nine runs of aabbf5c are three new seeds for each learner. One violation is [a new bug with a draft](../bugs/repeated_late_link_loses_its_draft.md). All the others began in `roll-back-past-request`,
which strikes [the rollback in place that was still open then](../bugs/rollback_in_place_serves_fenced_patient.md). The three runs that kept every promise do not show that it is closed.

Seed 61506 counts an erasure as complete too early. Its record shows otherwise: the patient's only holder had purged them, and a second site first stored them 2.5 s after the completion, while the rolled-back
hub knew of no erasure. That load is the open bug, and promises 9 and 11 count it. The judge took a later holder for an earlier one. A site now counts as a holder only once it has been sent the patient,
and promise 11 also counts a load that is stored after `purged_at`, whether or not the request was ever acknowledged.

## A rollback past a completion

The 48th fault, `roll-back-past-completion`, lets a site complete the erasure of its own patient while the others are away. The hubs are then rolled back in place while that holder is down.
No version that saw that patient was served again: a new leader leaves out a hospital that it has not heard.

Every violation of seeds 62001 to 62004 began in one of the two rollbacks in place. In 62003 and 62004 the new fault still left the offices open, so it also lost other patients' requests and links, as `roll-back-past-request` does.
In 62005 the offices were closed, and in 62006 the other sites were cut off instead of killed, so that they kept the old model. That is its present form. Two violations were new in kind:

- **Seed 62002, promise 39.** Two sites sent the same link while the ledger had lost the request. When that came back, the draft was listed only at the first sender and at the site that took the request.
- **Seed 62004, promises 1 and 37.** The ledger had lost three links. A request for one of their ids then came to a site with a limit, which reviews every request by itself. When the links came back they became drafts, and the erasure was complete without the other ids.

The present judge and the one before it found the same violations in the records of 62001 to 62003.

Seeds 62008 and 62009 ran on the fixes that followed. Promises 11 and 17 still broke in `roll-back-past-request`, whose one witness is fewer than half the members. Promise 32 broke in `join`, in both runs, and that is new.
The newcomer is killed just after its first load, before it has stamped its folder, and the ledger is then restored. It says `records_missing` though it lost nothing, until an operator writes off all.
The judge does not excuse that, and it [has since been fixed](../bugs/first_load_precedes_the_stamp.md).

In those two runs the judge also demanded that a version can be traced across a lost ledger at a site that served it. It always could. In the record of 62007, from before that fix, the same rule counts 429 violations.

## After the fixes up to 855788f

The nine runs of 855788f are three new seeds for each learner. The only later change to the program concerns ids that were stored with spaces, which the check does not use.

| commit | seed | learner | hubs | faults | requests | erasures | promises broken, and how often |
|---|---|---|---|---|---|---|---|
| 87945cc | 62101 | `mlp` | 3 | 48 | 325,675 | 4,188 | 8 (6), 9 (7), 11 (1), 17 (12) |
| 87945cc | 62102 | `ridge` | 1 | 37 | 273,337 | 3,331 | none |
| 855788f | 62201 | `ridge` | 3 | 48 | 301,075 | 4,439 | 7 (19), 17 (207) |
| 855788f | 62202 | `mlp` | 3 | 48 | 291,840 | 4,506 | none |
| 855788f | 62203 | `mlp-alone` | 3 | 48 | 319,825 | 4,089 | 8 (6), 9 (7), 11 (1) |
| 855788f | 62204 | `ridge` | 1 | 37 | 216,882 | 3,283 | 17 (11) |
| 855788f | 62205 | `mlp` | 1 | 37 | 223,692 | 3,579 | 11 (1), 17 (3,005), 18 (2,489) |
| 855788f | 62206 | `mlp-alone` | 1 | 37 | 237,480 | 2,998 | 7 (27) |
| 855788f | 62207 | `ridge` | 3 | 48 | 309,210 | 5,093 | 8 (2), 9 (8), 11 (3), 17 (1,242), 18 (2,581) |
| 855788f | 62208 | `mlp` | 3 | 48 | 312,766 | 5,529 | 42 (1) |
| 855788f | 62209 | `mlp-alone` | 3 | 48 | 319,894 | 4,836 | none |

Every violation began in `roll-back-past-request`, whose one witness is fewer than half the members, or concerns a patient who was stored again during it, as those of promise 8 do.
That is [the window that was still open then](../bugs/rollback_in_place_serves_fenced_patient.md). The check was not run with `wait_for_all_sites`.

## With the witnesses

| commit | seed | learner | hubs | faults | requests | erasures | promises broken, and how often |
|---|---|---|---|---|---|---|---|
| 9fb2c36 | 63001 | `ridge` | 3 | 48 | 332,491 | 4,388 | 17 (47), in `roll-back-past-request` |
| 61309f5, with the hubs' witness | 63001 | `ridge` | 3 | 48 | 341,613 | 3,844 | none |
| 61309f5 | 63002 | `mlp` | 1 | 37 | 263,100 | 2,873 | none |
| c5eeff2 | 64001 | `ridge` | 3 | 48 | 324,288 | 4,138 | none |
| c5eeff2 | 64002 | `mlp` | 1 | 37 | 284,144 | 3,358 | 7 (1), 33 (1,315) |

The violations of promise 33 were [a backup that passed for newer than the ledger](../bugs/backup_from_lost_history_passes_for_newer.md). In that of promise 7, an old backup opened a complete erasure again.

A tester who had written none of the code then ran c5eeff2 with a wider copy of the check, which is not in this repository. It overlaps faults, strikes during a halt, leaves two sites out, rots files and switches models, and it also judges promises 31, 35 and 50.
A power loss there is the shutdown of every node's ext4 file system with no flush.

| seed | what was special | faults | requests | erasures | promises broken, and how often |
|---|---|---|---|---|---|
| 64003 | 3 hubs | 11 | 131,977 | 1,530 | 49 (4) |
| 64004 | 5 hubs | 13 | 169,619 | 1,785 | 8 (20), 49 (4) |
| 64005 | `mlp`, 1 hub | 19 | 187,140 | 2,532 | 8 (10), 49 (5) |
| 64006 | power losses, 1 hub | 33 | 81,740 | 1,841 | 53 (1) |
| 64007 | power losses, 3 hubs | 34 | 99,332 | 1,288 | none |
| 64008 | power losses, 1 hub | 51 | 128,295 | 2,591 | none |
| 64009 | skewed clocks | 33 | 123,529 | 1,738 | none |
| 64010 | most hubs rolled back | 7 | 125,290 | 1,663 | none |
| 64011 | `mlp-alone`, 5 hubs | 61 | 522,509 | 5,326 | 31 (275) |
| 64012 | an external etcd | 16 | 125,407 | 1,567 | none |

The tester traced those of seeds 64003 to 64005 to a new scene, which did not tell the judge that a site had lost its records together with the ledger. Those of 64011 were all refusals at a removed hospital, which are right.
In 64006 the hub aborted as its disk was cut, and its log was lost; that did not recur, and is not explained. Nobody else has checked these verdicts.
Neither check judged promises 12, 13, 22 to 25, 29, 30, 36, 43, 44, 57 or 60.

## Up to 6881317

| commit | seed | learner | hubs | faults | requests | erasures | promises broken, and how often |
|---|---|---|---|---|---|---|---|
| 8aedc41 | 64002 | `mlp` | 1 | 37 | 290,396 | 3,192 | 3 (4), 7 (69), 37 (5) |
| 8aedc41 | 64101 | `ridge` | 3 | 48 | 332,714 | 4,149 | none |
| c4f5c71 | 64201 | `ridge` | 1 | 37 | 244,212 | 3,264 | none |
| 5954924 | 65001 | `ridge` | 3 | 48 | 349,401 | 4,502 | 3 (2), 7 (108) |
| 5954924 | 65002 | `mlp` | 1 | 37 | 295,630 | 3,263 | none |
| 5954924 | 65003 | `mlp-alone` | 3 | 48 | 336,230 | 4,201 | none |
| ef2ff63 | 65004 | `ridge` | 1 | 37 | 284,997 | 3,284 | none |
| ef2ff63 | 65005 | `mlp` | 3 | 48 | 335,992 | 4,700 | none |
| ef2ff63 | 65006 | `mlp-alone` | 1 | 37 | 305,202 | 3,746 | none |
| ef2ff63 | 65007 | `ridge` | 3 | 48 | 372,544 | 4,565 | none |
| ef2ff63 | 65008 | `mlp` | 3 | 48 | 361,435 | 4,321 | none |
| ef2ff63 | 65009 | `mlp-alone` | 3 | 48 | 383,062 | 4,404 | none |
| 6881317 | 66001 | `ridge` | 3 | 48 | 359,439 | 4,124 | none |
| 6881317 | 66002 | `mlp` | 1 | 37 | 316,233 | 3,548 | none |
| 6881317 | 66003 | `mlp-alone` | 3 | 48 | 366,691 | 4,241 | none |

Both failures match [a backup that opens a complete erasure again](../bugs/found_backup_moves_erasure_times.md). No run had a Python learner.
Chaos with seed 770105 passed at c4f5c71 and at 6881317, the second with 44 faults and 114,271 erasures. The simulator passed 50,000 new seeds at c5eeff2 and at 5954924, and 49,999 at 6881317, where seed 15038058 failed.

## With keepers, addenda and charts

Promises 61 to 73 were written from the requirements and the documents, and their judges before most of those features existed. The check gained 13 kinds of fault, five stories, and `--sites 8` for seven keepers.
Each keepers' scene first takes down all but a bare quorum, since a request that every keeper has saved would survive almost anything. The machine had 32 cores and a load of 30 to 1,000.
Seeds 70004 to 70009 left out the story of shared numbers, whose feature was not yet there. A run with fewer faults than its kind has (50 with one hub, 61 with three) cannot test every promise.

| commit | seed | learner | hubs | sites | faults | requests | erasures | promises broken, and how often |
|---|---|---|---|---|---|---|---|---|
| c5818e00, the old check | 70001 | `ridge` | 1 | 5 | 37 | 252,235 | 3,246 | 10 (4), 16 (1,490), 17 (1,495), 26 (4), all because the check knew nothing of charts that wait |
| 7e29f586 | 70002 | `ridge` | 3 | 8 | 8 | 107,104 | 1,299 | 1 (260), 37 (260), 38 (403), 39 (10), 45 (4), 61 (43), 65 (125), 67 (15), 68 (654), 71 (1) |
| 7e29f586 | 70003 | `ridge` | 1 | 5 | 3 | 39,132 | 971 | 1 (86), 3 (61), 7 (924), 37 (109), 38 (279), 39 (6), 45 (2), 61 (872), 62 (22), 63 (18), 65 (61), 67 (17), 68 (367) |
| 04c01fc6, stopped | 70004 | `ridge` | 3 | 5 | 8 | 355,276 | | 7 (2), 61 (22), 65 (782) |
| 04c01fc6 | 70005 | `mlp` | 1 | 8 | 46 | 715,591 | 5,237 | 3 (49), 7 (929), 37 (2), 61 (2,752), 62 (99), 63 (21), 65 (14,476), 71 (1) |
| 04c01fc6 | 70006 | `ridge` | 3 | 5 | 11 | 361,753 | 1,667 | 7 (12), 61 (555), 65 (3,653) |
| ce0e6b52 | 70007 | `mlp` | 3 | 5 | 61 | 562,987 | 5,460 | 7 (4); 65 (1,181) and 66 (347) by mistakes of the check |
| ce0e6b52 | 70008 | Python | 1 | 5 | 52 | 485,968 | 4,141 | 7 (1), 10 (1), 65 (6); 65 (919 more) by a mistake of the check |
| ce0e6b52 | 70009 | `mlp-alone` | 1 | 5 | 5 | 76,176 | 722 | 7 (1); 65 (147) by a mistake of the check |
| cfc9ae5f | 70010 | `ridge` | 1 | 5 | 5 | 27,206 | 547 | 62 (190) |
| cfc9ae5f | 70011 | `ridge` | 3 | 8 | 61 | 762,930 | 6,389 | 62 (1,733), 65 (6), 67 (4) |
| cfc9ae5f | 70012 | `mlp-alone` | 1 | 5 | 50 | 458,603 | 4,761 | 62 (225), 67 (1); 66 (384) by a mistake of the check |
| 17bde47f | 70013 | `mlp-alone` | 3 | 5 | 20 | 174,398 | 1,885 | 62 (9) |
| 17bde47f | 70014 | Python | 3 | 5 | 22 | 268,480 | 1,481 | 16 (702), 17 (702) |
| 17bde47f | 70015 | `ridge` | 3 | 5 | 21 | 239,115 | 1,804 | 7 (19), 61 (14), 62 (317), 65 (3) |
| 2eaed989 | 70016 | `mlp` | 1 | 5 | 2 | 13,776 | 319 | 7 (50) |

No run kept every promise. Seeds 70013 to 70015 share the 61 faults between them.
Seeds 70002 to 70006 ran before addenda existed, and the first two also before the rules for tokens and shared numbers. They show that the new judges fail without those features.
Not every violation of theirs was traced, and in 70004 to 70006 the judge of promise 65 also asked for a column that the export never got.
The judge caught all 55 planted lies: 53 in the record of seed 70007, and those for promises 62 and 67 in that of 70010.

### What it found in the product

| seeds | promises | what happens | state |
|---|---|---|---|
| 70005, 70006 | 7, 61 | A request that got no 202 was lost with the ledger, and its retry completed. When the first site returned, the complete erasure took the earlier `accepted_at`. | Fixed in ce0e6b52. |
| 70009 to 70012, 70015 | 62 | A backup that turns up gives addenda to patients whom its hospital had purged long before the backup was made. Seed 70009 had at least 70. No judge saw that until promise 62 also asked for a cause of each addendum. | Fixed in c87a6d1d, and not seen in the one short run since. |
| 70008, 70009, 70011, 70015 | 7, 65 | An open erasure takes the times of an unacknowledged request that a recovery brings back, even a completion 26 s before it was last reported open. The retry's line in the export then has another hospital's time. | [Fixed](../decisions/which-times-stand.md). |
| 70007, 70016 | 7 | An open erasure's `purged_at` vanishes when a backup turns up, and returns with a later time. | [Fixed](../decisions/which-times-stand.md). |
| 70015 | 7, 61, 65 | A lone site's request got no 202 and was lost with the ledger, and its retry was reported complete. Three losses of the ledger later, that complete erasure took the lost request's times, 13 s earlier. | [Fixed](../decisions/which-times-stand.md). |
| 70011, 70012 | 67 | While a recovery has left a hospital out, charts with a contested number are loaded, and one is erased. Its only draft lists the number, with no holder. So the other carriers are in no draft, and one of them was a true match. The other 351 cases of those runs were right. | [Fixed](../decisions/whose-number-is-it.md). These two runs have not been repeated. |
| 70011, 70013 | 62 | A load gets 503 for want of keepers, and no scan finds its records. The hubs are rolled back, and the patient's erasure ends as `not_found`. When the site returns, it gets an addendum. | [Fixed](../decisions/which-times-stand.md). |

With [eras](../decisions/which-times-stand.md), a debug build ran seed 70015 with eight faults that lose the ledger: 165,076 requests and 1,244 erasures. It kept promises 7, 61, 62 and 65.
The judge of promise 8 counted four violations, since it did not yet allow an addendum between the purge and the completion.

**One violation of promise 10 is not explained.** In seed 70008, one scan found a checkpoint's file 3.4 s after `purged_at`, whose digest the patient's certificate retires. The scans 0.2 s before and 0.6 s after lack it, and no traced contribution has it.
The store refuses to write a checkpoint that saw an erased patient, and LightGBM on so few rows may well give the same bytes with and without one patient. That is a guess: the file is gone, and the judge does not excuse it.

**Those of promises 16 and 17 in seed 70014 are very likely equal bytes.** All concern one patient of 10 rows. Her shard was withdrawn at once and retrained, and came back with the digest that it had before.
Meanwhile a cancelled draft had returned another chart of 10 rows to the same slice. On so few rows the example's trees have no split. In a trial outside the product, with 20 made-up slices of 256 rows,
exchanging one patient for another left the bytes equal in 13, and merely removing one did so in none. So the guess about promise 10 would need such an exchange too.
To tell equal bytes from a stale member, the check needs a Python learner whose bytes depend on every row.

### What changed in the check, and why

- **Charts that wait.** The judge inferred that a settled site has trained on everyone whom nobody asked to erase. A chart in a draft is now left out before that, so its clean checkpoint passed for a tainted one.
  All 11 patients of seed 70001 had been linked to an erased person. The judge now draws no such inference while a chart could be in a draft and its site reports charts set aside. In that record it loses 91 of 123,940 inferences.
  Promise 66 demands more than the old rule did, and the twin is no longer given the charts that still wait.
- **A lone witness.** Six scenes had one site confirm something while all others were down, which keepers forbid. One then waited 300 s for its load, so seed 70004 was stopped. They stay, since they now lose what was carried out
  but not acknowledged, and that found two of the bugs above. Four new scenes do the same with a bare quorum, which does confirm.
- **Addenda.** The first judges of promises 8 and 45 let an addendum stand in for a holder that was known in time. The old rules are back, with those for addenda on top.
- **Two mistakes.** The judge of promise 65 took an addendum's line for a request's. And the judge used a patient's last placement, although a removed hospital drops its members and then gives places in its base;
  so it blamed the wrong shard. With both corrected, the record of seed 70007 breaks only promise 7, and that of 70012 keeps promise 66.

## With leases that change, and members that travel apart

Somebody who had written neither the product nor the check added promises 74 to 82 from the documents. The check gained eight kinds of fault, a story in which `load` tokens link their own charts,
a standby at two sites, and clients that probe the hubs and wait for states. The machine had 32 cores and a load of 40 to 1,100. A run that was stopped or gave up has no audit and no twin.

| commit | seed | learner | hubs | sites | faults | requests | erasures | promises broken, and how often |
|---|---|---|---|---|---|---|---|---|
| 9970a030, the old check; it gave up | 71001 | `mlp` | 3 | 5 | 59 | 582,387 | | 45 (1), 52 (1) |
| 9970a030, the old check; stopped to try the new one | 71002 | Python | 1 | 5 | 9 | 125,496 | | 45 (8) |
| 9970a030 | 71003 | `mlp` | 3 | 5 | 8 | 158,374 | 2,608 | 45 (4); 80 (2,599) by a mistake of the check |
| b41f9d0b | 71004 | Python | 1 | 5 | 60 | 855,763 | 5,571 | 45 (5); 3 (6) and 79 (43) by mistakes of the check |
| b41f9d0b | 71005 | `mlp` | 3 | 5 | 17 | 114,460 | 1,399 | 45 (4) |
| b3ed65d5 | 71006 | `mlp-alone` | 3 | 8 | 15 | 350,307 | 3,207 | 45 (6) |
| 45ad0577; stopped for a newer build | 71007 | `mlp` | 3 | 5 | 53 | 597,840 | | 45 (8) |
| 6a18d381 | 71008 | `ridge` | 1 | 5 | 50 | 558,461 | 4,761 | none; it had none of the eight new faults, so 74, 75 and 77 were not tested |
| f2d18c9f | 71009 | `mlp` | 3 | 5 | 34 | 331,478 | 3,527 | none; the machine was too slow to test 69 |
| f2d18c9f | 71010 | Python | 1 | 5 | 25 | 346,875 | 1,809 | 69 (1) |

No run exited with 0. The last two share 59 of the 71 kinds of fault between them, counting the two that need a Python learner.

### What it found

**All 36 violations of promise 45 were one new bug, which needs no fault.** A woman and a man carried one national number by mistake. She was erased, and his chart became a draft.
His own request then crossed the pair that the hub had made for that draft. So his certificate named her hospital, with her pseudonym and her retired checkpoint. That is fixed in bf458c64, and was not seen from seed 71008 on.

**The violation of promise 52 came while the machine's disk stalled.** The hubs had just been set back, and no etcd member answered in time for over a minute, at a load of 1,100.
The federation of seed 71004 shared the disk, and acknowledged 5 requests in 200 s, where it had acknowledged 103 in 20 s shortly before. The run gave up before the stall ended, so it does not show that the hubs would have recovered.

**The violation of promise 69 very likely came from the machine too, but that is not proved.** A request took 3.5 s while a keeper was down, and those just before had taken 2.4 s, at a load of about 600.
The other federation then took 1.1 to 3.1 s with no fault. On a quiet machine, five such scenes of seeds 71008 and 71010 had no request over 0.1 s. The judge does not excuse it.

**Promises 10, 16 and 17 did not break again with the Python learner,** which from seed 71004 on puts a digest of all its rows into each checkpoint. That supports the guess that seeds 70008 and 70014 met equal bytes.
It does not prove it, since those were one case each in two runs.

With a lease of 14 s, a site that was cut off served for 13.1 to 13.3 s, and the fence came at 13.9 s or later. That held when the lease was shortened, the leader killed, the ledger lost, or a copy started.
In seed 71003, a fence took 0.46 s from a site's stop, 0.44 s from its crash and restart in place, and 0.76 s from the leader's stop. In 71005, the sites served 1,634 versions under 1,761 names, so subsets do occur.

### Mistakes of the check

- **Promise 80.** The judge counts a standby's answer as a refusal of the federation's model, and then took that for a refusal by the standby.
- **Promise 3.** A request was sent 0.9 s before the ledger was lost, and answered `fenced` 0.8 s after it. That was the lost ledger's fence, which a recovery may repeat, but the judge dated it by the reply. Such a fence now belongs to the ledger to which the request was sent.
- **Promise 79.** An emptied site said 2 of 2 shards, and after its first load 0 of 0, with one version and the same bits. It had no members in either case. Empty shards count as serving, but a hospital with patients and no members passes for one that does not contribute.
  No document promises constant counts, so the judge now compares only counts out of the same total.
- **Promise 77 was at first not tested.** The copy lacked a mount and refused to start, and the original was frozen 8 s late, so its lease ended before it woke. Then the self-test missed its lie, since no settled status had shown whom the last version saw.
  The site must now refuse after the fence, whatever its version.

The corrections for promises 3 and 79 loosen their judges, and a second reader checked them. Seeds 71003 to 71006 were judged again after the corrections that concern them.
The lies for the nine new promises were caught in the records of 71003 and 71005. The whole self-test was not run on a record with every fault.

## A verdict on every promise

None of seeds 71001 to 71010 had exited with 0, and our guess was that the overloaded machine had left promises untested. The logs say otherwise.
Seven runs met the bug of promise 45. Seed 71008 was given no fault that tests 74, 75 or 77. The machine was to blame only for promise 69, in seed 71009 and very likely in 71010, which also lacked the faults for nine promises.
Reading the scenes showed more places where a verdict depended on luck:

| promises | what could go wrong | what the check does now |
|---|---|---|
| 69 | Requests took over a second before the keeper failed. | It first waits for three seconds without such a request, which also keeps the judge's allowance small. |
| 77 | The original's lease ended before its copy had started. | It plays the scene again until the original wakes with a lease. Every try can fail, where such a try used not to be judged. |
| 4, 51 | No clerk happened to ask during the outage. | The scene sends a request of its own. Even so, promise 51 had only two checks in seed 72001. |
| 26 to 28, 49 | One slow recovery ended the run before its audits and its twin. | The failure is recorded after 40 s as before, and the run waits five minutes more to go on. |

The report now names untested promises beside broken ones, and says whether the run stopped early or had only some faults.
The machine had 32 cores and a load of 100 to 400. Neither of the first two runs needed a longer wait or a second try, so those paths have not run.

| commit | seed | learner | hubs | sites | faults | requests | erasures | promises broken, and how often |
|---|---|---|---|---|---|---|---|---|
| ea19bbf7 | 72001 | `ridge` | 3 | 5 | all 69 | 555,111 | 9,176 | none; all 64 were tested in 26 minutes, and it exited with 0 |
| 41019653 | 72002 | Python | 1 | 5 | 22 | 170,609 | 1,197 | 62 (71); all 63 that apply were tested |
| 8cb9d56d | 72003 | `ridge` | 3 | 5 | 5 that lose the ledger | 88,966 | 925 | none; it was for the stricter 7 and 82, and left 15 promises untested |

**The violations of promise 62 concern five erasures that were purged, but still open,** when a holder lost its disk together with the ledger. They completed without it, and named it as unsure.
Its backup, which was from after the purge, then turned up, and each got an addendum. The judge takes only a backup from before the purge as a cause.
The hospital did hold those patients, and its attestations were lost, so the addenda look right and the judge too strict. Only a slow learner leaves seconds between the purge and the completion.
The judge now also accepts a backup from before such a loss, if the erasure had not been reported complete by then. That loosens it, and [a later reading](second-reading-of-the-fault-tests.md) narrowed it. Judged again, the record keeps all 63 promises.

**Promises 7 and 82 are now judged more strictly,** since a recovered ledger keeps the times of fences and purges. A recovered certificate must have the status's times, and no erasure may get a second `fenced_at` or `purged_at`.
The record of seed 72001 is from before that fix, and breaks them 378 and 90 times. That of 72002 keeps both.

### Tracing in a chaos run

`tamsin-lab chaos` traced every version so far before each recovery and removal. It now asks only for what is not yet in its record. It still asks for everything at the end, which is what `traceable` goes by.
With that, `--hubs 3 --duration 3m --seed 770105` ran at be1a3fe9, at a load of 220 to 400. **It gave no verdict.** We stopped it after 11 minutes, in the eighth kind of fault, with 1.5M requests and 72,212 erasures.
It had broken none of the promises that can be judged without the end.

Tracing was still slow, so the repetition was not the whole cause. The first pass took about 70 s for 469 versions and 2,933 contributions, since a call took 0.6 s and 32 were under way.
The sites make new contributions meanwhile, at nearly half that rate. There are now 256 under way, and what that gains at 40 hospitals has not been measured.

A smaller run reached its end at 41019653: `--sites 4 --records 200k --hubs 3 --lease 2s --rate 300 --storm 50 --duration 1m --seed 770105`, with 44 faults, 271,092 requests and 5,663 erasures.
It **failed `never-early` 389 times,** and broke no other promise. Each case is a `purged_at` that was reported while a recovery had left a hospital out, and each is dated before the ledger was lost.
Since f9dffe8b a recovered ledger keeps that time on purpose, whereas that judge demanded that there be none.

## With serving while retraining, and single stays

Until now the check inferred whom a checkpoint saw from a site that had settled. A site that serves while it retrains seldom settles, so the Python learner now writes
each patient's serial number into its checkpoints, and a client reads them from the disks. In seed 72005 it read 319 of the 327 members that contributions named.
Promise 18 gives the approved time only to members, and not to the base, to a stay, to a holder that is out of reach, or after an emptied ledger. It counts as tested only if some member outlasted the strict limit.
Promise 14 waits the approved time longer. No other limit changed.

The record names a stay as if it were a patient, so every judge of an erasure and the twin cover stays too. Judges 83 to 85 add what is special about them.
Judge 82 used to excuse any recovery that left out two hospitals. It now needs a quorum of keepers to be left out or lost, though it only counts them and does not ask who the keepers were.

Each run had 3 hubs and 5 sites. The Python runs served while retraining for 15 s. Seeds 72006 to 72008 shared 73 of the 81 kinds of fault, and ran side by side during the whole test suite.
They lacked the eight faults that end a full run, so promises 74, 75 and 77 are untested under that rule.

| commit | seed | learner | faults | requests | erasures | promises broken, and how often |
|---|---|---|---|---|---|---|
| 0c53210e, before the check was widened | 72004 | `ridge` | all 69 | 560,096 | 9,496 | none; all 64 were tested, and it exited with 0 |
| 84d93062 | 72005 | Python | 4 | 28,322 | 246 | 65 (1); 10 (103) by a mistake of the check |
| 84d93062 | 72006 | Python | 25 | 123,182 | 1,003 | none |
| 84d93062 | 72007 | Python | 24 | 112,147 | 1,177 | 72 (1) |
| 84d93062 | 72008 | Python | 24 | 159,965 | 1,433 | none |

- **Promise 65 is open.** A site acknowledged a stay's erasure, and its disks were rolled back in place 0.8 s later. Its trail has `request_recovered`, which keeps promise 48, but no `gap`,
  and its export has no line with that case. A site reports its trail's length only about a second after each event, which is the likely cause. The judge is unchanged.
- **Promise 72 is open.** After a reboot, an erasure was acknowledged and fenced in time, and purged within 0.4 s. It completed after 34.3 s, and the scene waits 30 s.
  It waited only for its own holder, which was up, so slow retraining on the busy machine is the likely cause. The judge is unchanged, and the run was not repeated.
- **The mistake:** a checkpoint's file name has three digests, and the judge took each for the checkpoint's own, although files share the third. Judged again with the right one, the record keeps promise 10.

### A second reading of changed fault tests

These verdicts come from reading the changes. No bug was planted to try them.

| change | is it as strict as before? |
|---|---|
| a1a0de64, open addenda in the simulator | It is stricter, since it excuses fewer erasures. |
| 63eec1c3, the chaos judge's `never-early` | It accepts one more case, a purge dated before the loss, which promise 82 now requires. A later or contradicted date still fails. |
| 2d51bd77, the tests of abuse | Yes. Each floods the quota that now pays for its work, and the bound on contributions is halved. Those in crates/protocol run without a reserve. |
| 93d937fd, stays in the simulator | Yes, for patients. For stays it excuses more than promise 83 does: a disk that was *ever* full may take part with a restored stay, even when it has room again. |
| 8a96acab, shorter simulated models | Yes, as long as a scenario with stays has at most eight patients. Nothing asserts that. |
| 146a8e39, welcomes in the simulator | It is stricter, since it compares the roster of each welcome with the ledger's. |
| 04d3f6b7, senders that hang up | Yes. Each still hangs up, and at most 64 wait at once. A site that never took the connection would now hang the sender. |

## Two mistakes of the check

In the runs of c79a756, every violation but these began in `roll-back-past-request`.

**Equal patients.** Every patient of a FHIR story had the same one reading. One was erased, and a second later another fell into the same shard, so `ridge` rightly made the same checkpoint again. The judge took it for the first.
The record shows the clean checkpoint in between, and the old name only after the next import. Each such patient now has readings of their own.

**Patients whom the twin lacked.** The FHIR story erases its two patients, so the twin is not given them. Once both requests became drafts, and the site kept two patients more than its twin. Those whose requests got no 202 are now erased before the end.

The judge is unchanged. A second reader confirmed both causes from the records. That reader also found that the first new readings were too close to survive rounding,
and that erasing every such patient again could hide a lost request. Both are corrected.

## After the redesigns

Two runs with the full deck, 3 hubs and 5 sites, used a debug build from about c65f26b8. The machine has 32 cores. Its load averaged 200, and reached 1,140 in the tenth minute.
**Both failed,** and neither was repeated. They reached their audits and twins, and those passed, as did the backups and the restores of every node. We stopped their self-tests after 14 and 9 lies, which were all caught.

| seed | learner | faults | requests | erasures | promises broken, and how often |
|---|---|---|---|---|---|
| 73101 | `ridge` | 81 | 720,624 | 2,730 | 8 (6), 38 (6), 72 (1); a client also stopped |
| 73102 | `mlp` | 82 | 756,611 | 3,242 | 8 (6), 38 (6), 42 (1), 52 (1), 62 (17); 65 until its judge was changed |

- **62 is the product.** An erasure overtook a first load, and said `not_found`. After the ledger was lost it got the addendum of a hospital that had stored nothing, which is [fixed](../decisions/where-nothing-stored-is-kept.md). All 17 concern that patient.
- **42 is the product, and is [fixed](../decisions/a-draft-outlasts-its-roster.md).** While a recovery left out the holder of an unmerged duplicate, its draft got 404, and the status did not name it. The erasure stayed `fenced` and waited for that hospital.
  Probably the duplicate counts as an idle number while that roster is away. The clerk then asked for it by name, so we did not see whether the draft returns.
- **8 and 38 are the check.** A lookup that we had just added asked about a number that an index had linked, which is rightly erased with its chart. All twelve are of that shape, which no longer asks.
- **65 was the judge.** What a link's draft erases now goes under its patient's case, so such a line has the time of the approval. The judge now demands that time and that approver, and both records keep it. Nobody else has read that change.
- **52, 72 and the client are very likely the load.** All three fell in the three minutes in which it was over 500. The members of etcd did not answer each other, a request took 14.3 s, and a preview got no answer for 90 s.

We also judged both records before their ends. That showed violations of 19, 32 and 33 which the whole records lack, since a scene and one patient's id had yet to be noted.

[A later reading](second-reading-of-the-redesigns.md#a-further-reading) confirmed that 8, 38 and 65 were the check, and tightened both corrections. Judged again, seed 73101 breaks only 72, and 73102 only 42, 52 and 62.
Seed 73201 tried the changed stories on a debug build of d3b98b68, with `--faults kill-site,lose-ledger --stories plain,chart_history,decided_twice --seconds 50`. It had 29,537 requests, 140 erasures and 4 faults, broke no promise, and left many untested.

## What it still cannot see

- **Size.** It has a few thousand patients and erasures, so nothing that needs a year of requests, 40 hospitals, a large load on a narrow link, or much memory. On narrow links it judges
  only that answers are right and that all recovers, not that sites go on serving.
- **Power loss, rot, clocks** that are set back or stand still, upgrades, an etcd of one's own, and nodes that lie.
- **Workers' memory and temporary folders, and Ray.** It sees what a member was trained on only through checkpoints' names, the audit and the twin.
- **Changes of layout or model,** shared ids, a successor, a `join` that is cut short, and two sites left out at once.
- **FHIR** beyond who a Patient is: increments, CDS Hooks and units. It accepts any export's refusal, so it would not notice if ordinary exports stopped loading.
- **The readers of lists and indexes,** the Python client, the console, webhooks, accuracy, and the runbooks' own commands.
- **Who the trail names** for a linked id.
- It excuses promise 21 at a removed hospital, and across a lost ledger for contributions and for a site whose disk was replaced or full.
- **Keepers** beyond promises 69 to 73: most of them lost together with the ledger, four replaced at once, and a recovery that leaves out a whole quorum. A reboot only takes a node's files in `/dev/shm`.
  The second of promise 69 counts on top of the median request just before the fault, and that a keeper counts for nothing until it has caught up shows only if a later loss depends on it.
- **Leases** other than 1.5 s, 14 s and the default, and a recovery that leaves out every hospital which knew of the longer one. The clerks pause while a copy of a site runs.
- **Serving while retraining** with a duration that changes, or with an audit in mid-storm. Shared members do not say whom they saw.
- **Drafts of stays,** except a batch of the limit on age.
- **Which members a subset has.** It is judged as if it had all those of its version. Nor does the check try to train a standby on the federation's patients.
- A lost withdrawal or load is staged while the clerks pause, so that it is told apart from a lost request. A request that no second member could save is never combined with `--without`.

## The first run with a limit on age

Seed 1, a debug build, 70 s, and only the fault `limit-on-age`, which struck five times. Promise 86 had 8 checks and no violation.
The run failed all the same: promises 1 and 37 broke over a linked identifier that was not erased, and 45 where `tamsin verify` refused a certificate whose person had an identifier left. None of the first violations that it printed concerned a stay.

## After lists in one call

One run used a debug build of 269d4e12, with 3 hubs and 5 sites on 8 cores. The machine's load was between 32 and 424. **It failed, on promise 53, through a mistake of the judge.** It was not repeated.

    python3 -B scripts/promises/check.py --tamsin TAMSIN --seed 74101 --learner ridge --seconds 574 --faults FAULTS --stories STORIES

`STORIES` were all 26, with `whole_list` named five times and `storm` twice. `FAULTS` were these 23, in this order, and each struck at least once:
`kill-leader`, `pause-leader`, `lose-ledger`, `restore-ledger`, `leave-site-out`, `empty-site`, `restore-every-node`, `restore-every-disk`, `roll-back-ledger`, `empty-keeper`, `restore-site`, `lose-ledger-and-site`, `kill-everything`,
`narrow-links`, `lose-ledger-and-keepers`, `cut-leader-from-peers`, `restore-past-request`, `roll-back-past-completion`, `overlap-ledgers`, `no-quorum-of-keepers`, `crash-loop`, `lose-one-of-two-disks`, `no-majority`.

The other kinds, nearly 60, did not run. Among them are single sites that are killed, frozen or cut off, old disks of hubs, full and unreadable disks, joins and removals, reboots with sites down, a whole quorum down,
lost withdrawals, loads and decisions, a backup that turns up, the faults of stays, and every change of lease, including the default lease. Nor did any other learner, or the whole self-test.

| seconds | faults | requests | erasures | lists | promises kept | broken | without a check |
|---|---|---|---|---|---|---|---|
| 680 | 36 | 284,258 | 1,845 | 166 | 61 | 53 (123 times) | 14, 51, 54, 55, 62, 71, 72, 74, 75, 77, 86; 130 does not apply |

No judge found a lost request, link or record, or a wrong answer. The audits and the twin passed. The purge that is dated too early did not show.

- **53 is the judge.** All 123 are 404s for `GET /v1/erasure-lists/{id}` at site-4 and site-5. Each asks for a list from before that site lost its disk together with the ledger, and so its trail.
  Both trails admit the gap and lack those cases. Promise 227 allows this, and its judge passed them. The erasures themselves were kept (promises 1 and 70). But `documented` was never told that a `list` can get 404.
  No other read of a list got 404, including two after the loss of a disk alone.
- **The judge of 20 can crash.** It reads `erasures[0]` of each 202 in its span, and a list's 202 is recorded with none. No list fell into such a span in this run. Putting one there gave an `IndexError`, which would end the verdict.

**The check's lists have at most 15 ids,** so it never fills a receipt of 64 or sends a long call. We tried one of 12,000 ids and one of 200 by hand, once, on 3 sites with a lease of 15 s and no other load.
All hubs were killed just after the long list's 202. Then the ledger and one holder's disk were lost. After the recovery every site knew all 12,200, and the long list's ids, times and outcomes were unchanged.
It completed with the right counts, and had the same id when it was sent again. No fault struck in the middle of a long call.

### The second reading

Nothing was built, so the Rust tests and the planted bug were read and not run.

| change | as strict? |
|---|---|
| 44310eba, `judge_lists.py` | It is new, and caught its four lies in this record. But it needs the two corrections above. Nothing checks that a page has all its erasures, or their ids, since `zip` stops at the shorter list. All 285 pages here were right. |
| 44310eba, judge 48 | Yes. It is unchanged for other requests. For a list it looks for the first patient, as it does for them, and promise 65 looks for all. |
| 0e0944ed, the model test for the two sweep tests | Stricter. It computes the digests by itself after every step, and still demands that rows are freed. The old bound went with the sweep. Like the old tests, it has no stays and no `Purged`. |
| c1293c00, the simulator's log and `Script::readable` | Yes. Both open a list's receipt into the same single ones, and fail on a bad tag. `readable` finds a stub's call by its tag, so only the tests with a real site would notice a wrong call number. |
| c1293c00, `removed-site-forges` | Yes, it is the same mutation. No planted bug skips the check in `open_list`, and only `a_stub_takes_no_pseudonym_and_is_good_for_no_other_list` guards that. |
| a96ba143, the registries test | **Not in one assertion.** The halt and the branch that confirms are stricter. But `trouble is None` became `"registry" not in trouble`, which passes any other trouble, and most others hide a registry's. `trouble` was `None` when we ran it once, so the old assertion should return. |
| a96ba143, `test_unlogged_changes.py` for the script | Stricter. It keeps the undone merge and the stranger, also demands the halt and the draft, and has four earlier releases. |
| a96ba143, promises 112 and 226 | Stricter. But 226 does not name the call that was sent twice, which a hub's backup [can still hide](../decisions/a-trail-without-its-log.md#what-is-left). |
| ffa30d47, a list's time (its sentence is in 269d4e12) | Yes. Up to 5,000 ids, and whenever a quorum saves nothing for five seconds, the limit is as before, and `long_lists` pins that. The longest list has the 50 s that its ten calls had. |
| fe3334bc, `threads-required` for chaos | Its limits, seeds, rates and judges are unchanged, but **its conditions are milder**, and were changed after a failure. That is fair to the five runs that gave up without a verdict, whose records we did not see. It does not answer the sixth, and makes starved runs rarer, such as the one that found [the early date](../bugs/held_purge_is_dated_too_early.md). A later pass does not undo that failure. |
| 52a88227, `net.settle()` | Yes, the test was wrong. With three keepers a cold start must hear all three, and an unheard one holds everyone. We kept site-3 down through a cold start, and the erasure stayed `fenced` and named it, as documented. The assertions are unchanged. |

Both faults of the judge are mended as described, and the registries test demands again that no trouble is left. The run has not been judged again.

## With handovers, shelves and letters

Somebody who had written none of the product added promises 228 to 232: the letter, the handover, sites that do not keep up, a slow leader, and bases that are collected from the other hubs.
The check gained a client that takes letters, `--collect-bases`, and four kinds of fault: `strike-handovers`, `stutter-holder`, `drop-large-packets` and `slow-leader`.
It also gives `trees` the setting `min_serving_share = 0`, as its judge had always assumed. No older judge was loosened, except that a letter may get 404, which promise 228 judges.

All runs had release builds, 3 hubs and 5 founders. They shared 32 cores with builds and the project's tests. The load is the median and the highest of samples ten seconds apart. A star marks `--collect-bases`.

| commit | seed | learner | faults | requests | erasures | load | promises broken, and how often |
|---|---|---|---|---|---|---|---|
| 03a1b3ae, before the widening | 81001 | `trees`\* | 82, all | 1,014,323 | 3,294 | 91, 338 | **52 (268), by the product** |
| 16a84129 | 81002 | `trees`\* | 5, to try the new ones | 99,438 | 459 | 87, 133 | none |
| 16a84129 | 81003 | Python\* | | | | | It did not start, since our copy of the check lacked the example learner. |
| 15efc43d | 81004 | Python\* | 1, `strike-handovers` | 38,352 | 117 | 258, 316 | none |
| 15efc43d | 81005 | Python | 88, all | 1,075,455 | 3,516 | 125, 457 | **80 (99),** by a mistake of the judge |
| 15efc43d | 81006 | `ridge`\* | 84, all | 1,084,945 | 3,116 | 91, 457 | none of 76 |
| 7f6deedc | 81007 | `trees`\* | 86, all | 1,141,668 | 3,676 | 195, 457 | none of 78 |
| 7f6deedc; stopped to free the machine | 81008 | `mlp` | 10 | 114,677 | | 50, 79 | none, but it had no audit and no twin |
| 6b0e7254 | 81009 | `mlp`\* | 29 | 460,524 | 1,011 | 171, 317 | none |
| 6b0e7254 | 81010 | `mlp-alone` | 36 | 391,313 | 1,483 | 167, 317 | **8 (55), 45 (1), 49 (155), 228 (1),** by a mistake of a scene |
| 6b0e7254 | 74201 | `trees` | 21 | 259,206 | 984 | 56, 217 | none |

**The last commit had no whole run,** since one takes over half an hour. The last three runs share the 86 kinds of fault, and between them each of the 78 judges had cases. Neither `mlp` nor `mlp-alone` had a whole run on any of these commits.
Those three used a copy of the check with two changes: the faults came in a fixed order, and `lose-ledger-and-site` always struck the hospital that is later removed. So seed 81009 had the steps that broke promise 52.
Seed 74201 is that of [an earlier failure](where-the-storm-stands.md), but it had other faults and the mended setting, so it does not repeat that run.

**Every node was restored under load** in each whole run and in seed 81009, twice each, with `tamsin restore`, from backups of different ages that `tamsin backup` had taken. Promises 220 and 221 held in all five.

### What broke

- **52 in seed 81001 was the product.** [A restored, removed hospital never rejoined a recovered ledger](../bugs/restored_removed_hospital_never_rejoins.md), so 52 erasures stayed `fenced`. The bug is in 0718e156 too, and aa752471 fixes it.
  Its script failed before that, and passes on 6b0e7254. Two short runs of the check with seed 1, with 4 and 9 faults in a fixed order, had not reproduced it; they were not judged.
- **80 in seed 81005 was the judge.** The deciding approval of a removal took effect, but got no reply in 4 s and was sent again. The site rightly deleted its standby in between.
  The judge dates the removal by the try that was answered, and all 99 refusals fall between the two tries. It should go by the first try.
- **The violations of seed 81010 were the scene.** In `overlap-ledgers`, site-5's disk was emptied 1.8 s after the ledger, and 1.2 s before the new ledger had a leader. So both were lost together, but the scene tells the judge only of disks that are lost first.
  With that fact added to the record, the unchanged judges of those four promises find nothing. Two patients whom only site-5 had held did end as `not_found`, after its operator had written the loss off. Promise 63 allows that, although the words of promise 8 do not.

**Neither mistake of the check is mended,** so either can fail a later run. Nobody else has checked these verdicts.

### What the new judges do not show

- **A hospital with `min_serving_share = 0` hands nothing over,** so only site-1 does, and only in two scenes. The judge allows a fence 9 s, and does not demand that a handover took place. Only the simulator holds the two seconds.
  In seed 81004 the logs show handovers, and the six fences took 1.3 to 2.3 s under a lease of 1.5 s. In seed 81002, with `trees`, they took 0.05 to 1.6 s.
- **Collecting has no judge of its own.** The logs of seed 81004 show that the option makes sites shelve and collect.
- **Bulk enrolments** never have to yield, since the check's loads are small. The documents promise nothing about that.
- A leader's slow line is not tried. A site that loses large packets is judged only by whether the others go on.
- The eight new lies were caught in the record of seed 81002. The whole self-test was not run.
