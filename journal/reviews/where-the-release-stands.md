# Where does the release stand?

This page sets 0.2.0 against its targets, and lists every check. A first attempt at this work [was lost](work-that-was-lost.md), so the second had a third of the time and took on less.

**Nearly every target of speed and size is missed.** We also wrote here that no known bug lost data or gave a wrong answer. [Outside tests](outside-tests-of-0718e156.md) then found dozens.

## The present bottleneck

A national storm takes 4.4 to 5.9 s, against a limit of 1.0 s. Hospitals wait for 73 to 86% of that time, mostly for the leading hub's one deciding thread, which still does work for each erasure and gives out versions between entries of attestations.
[Where the time goes](../measurements/where-the-time-goes.md#what-stands-in-the-way) ranks the obstacles. The most urgent fault at that size is another: a hub that falls behind fetches the ledger at under 2 MB a second.

## The main job

| | at 58204880 | now | target | verdict |
|---|---|---|---|---|
| [A storm of 50,000 at 400 hospitals and 60M identifiers](../measurements/where-the-time-goes.md) | 7.5 to 11 s, estimated | 4.4 to 5.9 s, none refused | 2 s | Missed |
| The same with the leader killed | 33.5 s, with refusals | 9.2 to 11.3 s, none refused | 2 s more | Missed |
| The leader's bytes in it | 218 to 252 MB | 50 to 75 MB | 40 MB | Missed |
| One erasure at 400 hospitals, p99 | 460 ms | 700 ms, on busier hosts | no worse | Missed |
| [A storm of 50,000 at 40 hospitals](../measurements/erasures-at-0-2-0.md) | 6.5 to 6.8 s | 3.0 to 3.1 s | 1.5 s | Missed |
| [Its ledger work at 6M identifiers](../decisions/a-storm-on-several-threads.md) | | 0.61 to 0.68 s | 0.4 s at 60M | Missed |
| A regional storm of 5,000 | 1.21 to 1.36 s | 1.09 to 1.22 s | 0.8 s | Missed |
| A storm of 5,000 on the loopback | 418 to 443 ms | 363 to 404 ms | 200 ms | Missed |
| One erasure on the loopback, p99 | 49 to 53 ms | 54 to 56 ms | 30 ms | Missed, and worse |
| The slowest load beside a storm of 50,000 | 1.1 to 1.5 s | 2.1 to 2.6 s | | Worse |
| [A site](../decisions/a-site-that-does-not-keep-up.md) or [a leader](../decisions/a-slow-leader-hands-over.md) that is half alive | up to 27 s | about 0.1 s, in single runs | as with no fault | Met, unless [most hubs are slow](../decisions/a-slow-majority-of-hubs.md) |
| 250 erasures a second; a regional storm of 5,000 with the leader killed | 2.2 s; 3.0 s | | 0.8 s; 2.3 s | Not timed |

We did not time dbd19c8 again.

## The other aims

| aim | result |
|---|---|
| A storm with trees takes 2.5 s, and refuses nothing | **Met,** at 1.8 to 1.9 s, since [a quick replay is handed over](../decisions/a-quick-replay-is-handed-over.md). On a starved machine two storms of twenty had refusals. |
| A storm with `mlp` takes 1.5 s, and refuses nothing | Missed. With 20 shards of 50 slices it takes 4.6 s and refuses nothing, but its prediction p99 rose to 210 to 443 ms for a reason that we have not found. The default layout takes 13.5 to 14.1 s and refuses about 40% meanwhile, if its members matter. Neither was timed on the regional network, and members still come from the leader alone. |
| One prediction with 800 members takes 80 µs | Missed, at [129 µs](../decisions/a-faster-replay.md). |
| A Python learner trains on a real GPU | [Not shown.](../decisions/unlike-hardware.md#on-a-real-gpu) One fault that made it impossible is mended. |
| National size | [No target is met,](../measurements/national-size.md) and half were not tried. Enrolling is level up to 60M. |
| Packages, proxies, diagnosis, the dashboard, webhooks and sign-in | Done. No test runs `cargo install --git`, or the release build of [the packages](../decisions/packages.md). |
| Staged upgrades, changes of hubs, and new keys | **Not built.** An upgrade stops every node once. |
| The ward, the card and the threshold | Done. The ward was timed with 200 beds, and not with 2,000. |
| The privacy office | [The letter](../decisions/a-letter-of-separate-facts.md) and the page on the law are done. The signed file of evidence and the day of receipt are **not built.** |
| A manual of 40,000 words | Missed, at 54,500 and 18,200 more of references. Nobody has checked the rewrite for changed meaning. |
| `scripts/test` takes under 20 minutes, with a short promise check | Missed. It takes 22 to 33 minutes and has no such check. The fixed bugs' scripts are not folded into their topics' tests. |

Three promises are weaker than before. A fence may wait two seconds for a handover (14), a site that is not keeping up has less of a lease left (75), and a webhook's 410 stops its notices (151).

## Faults that were found and mended

| what went wrong | how we knew |
|---|---|
| [A retired checkpoint could serve again](../bugs/a-retired-checkpoint-came-again.md) after the erasure of a held-out patient. No risk was wrong, but nobody outside could tell. | A lead of the last round, and the benchmark |
| [A lost ledger could add a needless draft, or lose its first one.](seeds-that-failed-before-0.2.md) | Two seeds of the simulator |
| [The new ward](outside-test-of-the-ward.md) gave a result to the wrong patient, dropped a patient from its page, or kept silent, in eleven ways. | An outside test of 20 minutes |

That yield suggests that the ward has more such faults. Its mends have had no outside test.

## The checks

| commit | what ran | result |
|---|---|---|
| 15efc43d | All of `.ci/run` in a clean clone, at a load of up to 250. The scripts of bugs ran by hand afterwards. | **Failed** in three tests. One found two circles of imports. One needed a score that chance decides. One pressed a button named "Print", of which the letter had made two. The other 2,217 Rust tests, the simulator's 27, 989 Python tests and 129 scripts passed. |
| 7f6deedc | The same, at a load of up to 325. We stopped it after the Rust tests. | **Failed** in one of 2,221. `weak_members_that_are_out_refuse_nothing` never saw the site without its members, since a small shard now replays before the test has seen every fence. The test now also asks throughout its storms, which are unchanged, and a second reader found it as strict. |
| 6b0e7254 | All of `.ci/run` in a clean clone, beside three runs of the promise check | **Passed** in 1,331 s: 2,233 Rust tests, the simulator's 27, 990 Python tests and 131 scripts, with 32 expected failures. Only the journal has changed since. |
| 6b0e7254 | 51 reproductions of earlier bugs in ledgers, keepers, lost ledgers and operations | 50 passed. The other needs a hub with a hung disk to go on leading, and such a hub now hands over. A copy without that condition judged the same harm, and passed. |
| 6b0e7254 | `tamsin-lab chaos --hubs 3 --duration 3m --seed 770105`, beside those reproductions | **No verdict.** It had dealt all its faults and was waiting for the last recovery when our own limit of 13 minutes ended it. That limit was too short. |
| 15efc43d | [A second reading, and an outside test of the storm](second-reading-and-test-of-the-faster-storm.md) | It found no loss, no wrong answer and no loosened test. |
| several | [The promise check](checking-the-promises.md) | That page has every run. One found that [a removed hospital could wait for good](../bugs/restored_removed_hospital_never_rejoins.md), which is mended. Two more failed through mistakes of the check, which are not mended, and nobody has confirmed those two verdicts. The last commit had only partial runs. |
| several | [15,500 new seeds](seeds-that-failed-before-0.2.md), where we meant to run 50,000 | All passed. |

The planted bugs and most other reproductions have not run on this code. The last two mends of the ward and the fix for the removed hospital have had no second reader.

## Built, and not taken

37a0d4f3 lets erasures and deposits go ahead of other hospitals' questions, which should bring a national storm's acknowledgement forward by up to two seconds. It has a test, but came too late to be tried at that size.
It is in the history and not in the tree, so cherry-pick it.
