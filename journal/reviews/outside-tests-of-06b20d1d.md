# What did independent tests make of 06b20d1d, and of the fixes after it?

Each test was made by somebody who had written none of the code, on real processes. Each find repeated, and passed without its trigger. [The index](../README.md#bugs) has the bugs' pages.

## Six tests of 06b20d1d

| part | finds | what passed |
|---|---|---|
| The core | Four. In three, a stay's erasure missed a hospital's old site. | The check of promises with `ridge` and seed 301001: 959,422 requests, 3,144 erasures and 79 faults. Nine runs with two successions under overlapping faults. |
| Clients and connectors | Ten, all in d5d8d780 too. None loses data or erases a stranger. | 15,497 loads and 11,042 erasures with webhooks through 229 faults, 172 variants of files, and 26 commands of d5d8d780 against new sites. |
| The operator's tools | Five, each of which needs a lost ledger and a second loss | Five upgrades from d5d8d780 under load, and one each from 6881317d and 9c4fe45, with a lost ledger afterwards. Risks, statuses, certificates and trails were compared. |
| Scratch files and bounds | One, new with the scratch files: a slow start | 166,880 erasures through 11 faults, and 70,000 through restores, also beside a site of d5d8d780. The changes to quotas, certificates and lists of drafts were only read. |
| Candidates, audits and etcd | Three, all in d5d8d780 too | Five cases of readiness, and audits of copies and removed hospitals. This test was thin. It tried no learner's errors, and no new case for etcd or write-offs. |
| Assumed times, restorations and the check of a load | Eight, of which four were new since d5d8d780. Three erased a stranger. | 1,170 histories of links and 1,872 of charts across a restore of every node, and 400 FHIR stays over five nights. |

These runs failed:

- An outside checker failed with seeds 301002 to 301004. Seed 301003 met [a bug](../bugs/repeat_takes_the_time_of_a_request_whose_line_was_lost.md). All else that it flagged is documented, such as exit code 4 of `verify`, the refusal of its implausible load, and the wait after a reboot.
- Eight early runs of the upgrade failed because their checker expected too much, such as equal names of versions, or an export in the same order after a recovery.
- Two random runs of the runbooks timed out after a restore of every node, since they did not send the lost requests again. They led to three of the finds.
- After a lost disk and a resend, 24 of 400 FHIR patients stayed missing, against 263 at d5d8d780. The 14 that were read all had a start that had moved.

## Five tests of the fixes

| fixes | finds | new with those fixes |
|---|---|---|
| Merges, assumed times, cancellations and audits | 6 | 5, of which three erased a stranger |
| FHIR series and cards, at 10bef0c2 | 9 | 7 |
| Restores and a repeat's time, at 10bef0c2 | 5 | 1 |
| Stays at successors, merges, previews and lists, at 10bef0c2 | 3 | 2 |
| The fixes of all those, at ae2e57ef | 6 | 3 |

Five fixes did more harm than their bugs, and are undone: those for [a first merge under `--as-of`](../bugs/first_merge_under_as_of_is_never_followed_if_the_chart_had_that_number.md), [a completed duplicate](../bugs/true_duplicate_is_doubted_once_its_chart_is_completed.md), [two exports in one folder](../bugs/parent_folder_of_full_exports_with_other_requests_is_one_old_export.md), [a repeat's time](../bugs/repeat_takes_the_time_of_a_request_whose_line_was_lost.md) and [stays that Patients dated](../bugs/stay_dated_by_an_export_of_patients_refuses_its_own_series.md). Each had let the product accept something that its input does not prove.

## The last checks

These ran side by side on 10bef0c2, at a load of 100 to 200. No failed run was repeated.

| check | result |
|---|---|
| Promises with `mlp`, `mlp` alone and a Python learner, seeds 401002 to 401004 | All were kept, in 2.3M requests and 242 faults. |
| Promises with `ridge`, seed 401001 | **Promise 66 broke once,** in 713,081 requests. A national number waited in a draft for which the judge knew no reason. We have not traced it. |
| 50,000 simulator seeds, from 41000000 | **Seed 41033689 failed:** an identifier was erased although the officer was not shown it. We do not know whether the rules or the oracle are wrong. It fails at 06b20d1d too. |
| Chaos at full size, seed 770105 | **It failed `recovers`** at its eighth fault, a crash during a recovery. After 300 s, the status of site-1 timed out. That status had taken up to 25 s before, and we have not proved that the load is the cause. Nothing else broke in 635,490 requests. [Traced and fixed since](../bugs/status-waits-for-the-disk.md). |
| The 268 earlier scripts | 260 passed. Seven of the others are [as before](outside-tests-of-50c21acd.md#the-earlier-scripts). `recovery_loses_complete_notice` timed out before its check, which we have not traced. |
| Planted bugs, on 06b20d1d | Only 44 of 77 were tried. Of their 53 tests, 50 failed in the expected words. Those of `unknown-roster-holds-nobody` and `complete-before-the-rest-of-the-person` failed in other words, and that of `stale-members` ran out of time. One bug no longer built, and is mended. |
| An upgrade from d5d8d780 to ae2e57ef under load, with a lost ledger afterwards | It passed. |

## Leads

None of these has a script. [The earlier leads](outside-tests-of-50c21acd.md#leads) stand too, unless a bug's page has taken them up.

- A preview says that nobody has an id which the erasure would refuse, such as `412345.0`. Two dates of birth of 1970-01-01 count as agreeing.
- This release's `tamsin retention --certificate` gets 404 from a site of d5d8d780, and that release's commands cannot read a folder that this one has made.
- An ID token's `nbf` is ignored. A pandas Parquet file with periods as hours is refused only by the Python client.
- A removed site reports no voting hub, so its alert never ends. `recover --nothing-restored` during a halt says that it cannot reach a running site.
- If an old site erased the wrong one of two linked copies of a stay, its successor may keep the right one out, by reading.
- After a site and the ledger were lost together, one preview grew across a feed's link. After recoveries, 2 of 314 drafts had new ids.
- Cancelling the shorter of two overlapping lists may drop their common pair from the longer one after a restore.
- A site that has restarted and has yet to answer may wrongly say that it is ready for a candidate. With millions of erasures, a reconnection may outlast a short lease.
- Events that a full disk had postponed got no `events_dropped` after a lost ledger and a reboot. An `unwitnessed` line covered them.
