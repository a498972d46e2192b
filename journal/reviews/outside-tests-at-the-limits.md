# What did outside tests find at the system's limits?

After [the work on storms](outside-tests-of-the-faster-storm.md), three outside tests tried b0885af8 on one machine, and one tried it with 400 hospitals. Further tests then tried the fixes.
No test lost a confirmed request or record, or erased a stranger. [The known issues](../../README.md#known-issues) list what is open.

## How many each pass found

Each pass was made by a tester who had not written the code. A find counts if it repeated on unchanged programs, and passed with its trigger left out.

| pass | program | finds | bred by a fix | the worst |
|---|---|---|---|---|
| The core | b0885af8 | 6 | 0 | [A returning holder stopped every hospital](../bugs/returning_holder_of_widely_linked_patients_stops_every_hospital.md). |
| Clients and connectors | b0885af8 | 10 | 0 | [A part of an export passed for the whole](../bugs/export_cut_behind_nginx_passes_for_whole.md). |
| The operator's tools | b0885af8 | 3 | 0 | [A backup lacked the membership](../bugs/backup_lacks_the_membership_that_only_the_mirror_has.md). |
| 400 hospitals | b0885af8 | 3 | 0 | [Restarted keepers were replaced by empty ones](../bugs/restarted_keepers_are_replaced_by_empty_ones.md). |
| The fixes of recoveries, receipts and backups | b5796a10 | 3 | 3 | A welcome after a lost ledger took quadratic time. |
| The fixes of hubs, models and clients | d6c16497 | 4 | 1, and 3 that a fix had claimed to cover | [A moved hub](../decisions/a-hub-that-has-moved.md) at once fenced a patient whom its backup lacked. |
| The fixes of lists and approvals | 9958cf60 | 4 | 3 | A repeated list showed a later chart that it did not erase. |
| The fixes of stays | b680bd18 | 6 | 3, and 3 that a fix had claimed to cover | A stay's right copy was set aside. |
| The mends of hubs, keepers and deposits | 5cd39ffc | 6 | 3, and 2 that a fix had claimed to cover | A snapshot of `data/` alone passed for an upgrade. |
| The last mends | 99939fa8 | 4 | 1, and 3 that a fix had claimed to cover | A mend of reboots let a moved hub fence. We undid it, and no outside test has followed that. |

The simulator found one more that a fix had bred, in [late links](../bugs/late_links_to_widely_linked_patients_stop_every_hospital.md).
**The fixes thus bred 15 bugs, where the first four passes had found 22.** Most lay in the three largest new rules, for moved hubs, returned stays and cut lists.

## What held

- Three runs with 499,000 erasures, about 18,000 drafts with racing decisions, imitated power losses, an emptied hub and lost ledgers lost no request, and decided no draft both ways.
- A hospital of 1,120,000 patients came through an absence, a lost ledger, a restore, an audit and an emptied disk. That was one run.
- 8,200 random families showed no wrong erasure, and 3,600 more showed no previewed chart spared after the fixes.
- Two runs of the clients, with 53 kills or pauses, 754 cut connections and 418,650 erasures, gave true outcomes, trails and exports.
- About 160 rounds of restores, recoveries, joins, removals and upgrades passed, and so did about 3,900 I/O errors and kills in `backup` and `restore`.
- Six random runs of returned stays, with kills, lost disks and restores, matched their twins.

## The tests that changed

| test | the second reading |
|---|---|
| The simulator's budgets, and its handovers of stays | They are stricter. The first exempts an entry's two largest loads and its last attestation. |
| The simulator's resumed hubs | It forgives slightly more, but only steps that no client could have been told of. |
| Chaos and the tests of a damaged standby | They are as strict, for the new promise. |
| The audit of a tampered checkpoint | It is sound, and an untampered control passes. |
| An earlier model's low score | The old script gave four hospitals the same records by a race, so its loss was chance. The new one waits for the site's measurement, and is weaker for that. |
| A table that precedes its merge | It is weaker by design. The copy leaves the model at the merge, and the disk only once its draft is approved. |
| A stay's purge on a full disk, and the leader's `erase_all` | Each had lost a check, which is back. |
| The backup of a mirror's bad block | It lost the outside test's pause of 3 s, and still fails without the fix. |

The simulator makes a saved roster durable at once and never reads receipts in pages, so only real processes cover those two paths.

## Leads that nobody has followed

- Two of five storms at 400 hospitals, just after the fill, took 9.3 and 5.1 s.
- A storm of 50,000 [takes 13% longer](../measurements/what-the-fixes-at-the-limits-cost.md). The likeliest cause is that an entry is now applied before it is written.
- An export of 2.7 million requests gets 504 behind a default nginx, also over HTTP/1.1.
- If a ledger is lost amid an approval, its repeat says that nothing was erased although some were.
- While a site's checksums are due, a wipe, a write-off and a second lost ledger gave `not_found` for a patient who had been held.
- Erasing `106` says `not_found` while an earlier release's `[106]` stays.
- An emptied hub that has moved waits for a hospital that was removed before.
- A restore can double the trail's `patients_erased` lines.
- A restored site whose disk then fills gets 503 from `tamsin recover` until room is freed.
- One of 1,200 paired histories differed in a preview's `would_wait`.
- Nobody has tried `recover --dismiss`, backups during partitions, an approval of 1,000 late links to widely linked persons, or a power cut while a purge uses its reserve.

## The checks

| check | commit | result |
|---|---|---|
| `.ci/run`, again | b0885af8 | It had passed once, and then failed on [a test that raced with its page](../decisions/tests-that-fail-by-chance.md#a-page-that-loads-itself-again). |
| The Rust and Python tests, under a load of 80 to 210 | d31a569d | One of 3,487 failed, since the test of circles could not read a new attribute. The simulator was stopped early, and had found the bug of late links. |
| `.ci/run`, under a load of up to 360 | 930ae4cf | It passed. |
| `.ci/run`, beside a promise check | 5e88e23f | It passed. |
| The earlier outside tests' scripts for persons, backups, proofs, exports, clients, members, cards, drafts, lists, stays and bounds | 99939fa8 | 141 of 143 passed. One did not find the program by its name, and passed once it could. The other waits for a webhook's pauses to pass 59 s, which they no longer do. |

We did not run chaos at full size, new seeds of the simulator, the planted bugs, or an audit at a real 5M patients. Of the scripts of overload, only the new ones and those of the mended bugs were run.
