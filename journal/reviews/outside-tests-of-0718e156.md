# What did outside tests find in 0718e156, and in the fixes after it?

Outside tests found about 90 bugs in 0718e156, most of them with no fault at all. We took the wrong answers first: the forked client, persons, members, backups, exports and proofs. [Overload and speed](outside-tests-of-the-faster-storm.md) came next, and the tables here show what was open before that.
[The known issues](../../README.md#known-issues) list what is open.

## How many each pass found

Each pass was made by a tester who had not written the code. A find counts if it repeated on unchanged programs, and passed with its trigger left out.

| pass | program | finds | bred by a fix | still open |
|---|---|---|---|---|
| Hubs and sites under faults | c17fbd20 | 5 | 1, of the work for 0.2.0 | [a hub that is cut off](../bugs/cut_off_hub_keeps_leasing_after_its_restore_elsewhere.md), [a flapping line](../bugs/running_site_on_a_flapping_line_refuses_most_predictions.md) |
| Clients and connectors | c17fbd20 | 15 | 1, of the work for 0.2.0 | [a successor's stay](../bugs/successor_drops_the_right_copy_of_a_stay.md), and two kinds of key at sign-in. One find is documented behaviour |
| The operator's tools | c17fbd20 | 12, of which the clients' test shared 2 | 0 | [a site on another machine](../bugs/site_that_wrote_on_another_machine_says_not_found.md), [a repeat's case](../bugs/export_gives_a_lost_request_the_case_of_its_repeat.md) |
| The fixes of the clients | fa4b785f | 5 | 3 | none |
| The fixes of persons and proofs | 351bbb61 | 4 | 3 | [a repeat reopens a later chart's draft](../bugs/repeat_under_the_same_case_reopens_a_cancelled_draft.md) |
| The fixes of backups | 351bbb61 | 5 | 1 | [a snapshot brings a standby back](../../tests/known_bugs/model/snapshot_brings_back_a_removed_standby.py) |
| The fixes of members and exports | 351bbb61 | 7 | 4 | none. Cards were only read |
| The mends of those finds | 514edaf0 | 1 | 0, but a fix had claimed to cover it | [a stay's handover](../bugs/erased_stay_is_not_handed_over.md) |

The last pass reran twelve earlier finds, and tried backups, stays and the trail's log. It only read the mends of the clients.

## What held

- An independent checker judged seven runs on c17fbd20, with 277,000 requests and 593 faults. Six broke nothing. The seventh flagged two promises because the checker gave its twin two loads that the site had refused, so that run has no verdict on exactness.
- Two partial runs of the promise check (seeds 9104 and 9109) had no violation.
- Runs of 214,302 and 659,223 erasures under changes of leader matched an exact oracle.
- 72 random sequences of successions, recoveries, restores, power losses and upgrades lost no record and no erasure. Four of the first 22 ended with a failed audit of an honest site, whose reason the script cut off. That did not recur in about 50 runs, and is not traced.
- Five runs of the Python client and a Python learner under faults passed, two of them on Ray. One seed first failed twice on its wait of 120 s, since a frozen worker is given ten minutes. The later runs gave workers 30 s.

## The leads that were tried

| lead | result |
|---|---|
| An old and a restored machine both serve as one site. | It was real, and is [fixed](../bugs/paused_site_confirms_a_load_that_the_ledger_never_notes.md). |
| A recovery opens a cancelled draft again, and a fast clock bars a chart's correction. | Both were real, and are fixed. |
| The advice is wrong in a halt. | It was real, and is [fixed](../bugs/advice_is_wrong_in_a_halt_and_at_a_removed_site.md). |
| An old consent to a recovery is used again. | It did not show in eight variants. |
| A limit on age stalls under faults. | It did not show in one run of 28,063 requests. |
| A restarted hub does not vote for 90 s. | It did not show in 79 restarts, of which the slowest took 3.2 s. |
| etcd 3.5 loses a write. | With 3.5.1, 51 faults and 3,460 erasures lost nothing. Later versions, and a power loss inside etcd, were not tried. |
| A newcomer says `records_missing`. | It did not show in seven directed cases. We found a cause by reading, and fixed it. |
| After all records were written off, a restore gives none, and `--keep` deletes the backup that had them. | It repeats, and is what a write-off means. Before the write-off, `--keep` refuses to delete that backup. After it, the restore does read that backup, and the site keeps its rows out of the model and says `records_missing`. The runbook now says to restore before writing off. |
| A request gets 202 without a second copy of its line. | With the quota used up that was real, and is [fixed](../bugs/request_has_one_copy_once_the_trails_quota_is_used_up.md). With a dead mirror the other disk has the line, and the status names the trouble. |
| A start takes rot in the last commit of the trail's log for a torn write. | It does, and the line comes back from the second copy. A test now shows that. |
| `MaxAbsScaler(clip=True)` and isotonic calibration differ from their exports. | The scaler's export does not clip, and 3% of rows differed by up to 0.015. `tamsin learner check` refuses it, except before trees, where it changes nothing. In 21 isotonic fits on up to 30,000 rows, moving the trees' output by its last bit moved no risk by over 0.0001. One fit on the check's 64 rows had a step of 0.02, and was refused. |
| A checkpoint that rots fails audits. | It was real, and is [fixed](../bugs/checkpoint_that_rots_fails_audits_until_a_restart.md). |
| `tamsin load` exits with 0 when a correction needs `--as-of`. | It was real, and is [fixed](../bugs/load_exits_with_0_when_a_correction_needs_a_time.md). |
| Tables take ids with curly quotation marks, soft hyphens or brackets. | It was real, and is [fixed](../bugs/table_takes_an_id_in_curly_quotes_or_brackets.md). |
| A `.psv` file with several encounters becomes one patient. | It was real, and is [fixed](../bugs/psv_file_of_many_encounters_becomes_one_patient.md). |
| `tamsin join` and `tamsin invite` do not sync. | It was real, and is [fixed](../bugs/join_and_invite_do_not_sync_their_names.md). |
| A site that starts itself again leaves a zombie. | It was real, and is [fixed](../bugs/site_that_starts_again_leaves_a_zombie.md). |

## Leads that nobody has followed

- With 110bd8e6, which we took back, the simulator's resumed hubs failed at seed 60: a site had records of a patient who was said to be purged. That commit may only have led to a fault that is still there.
- An approved chart's own erasure gets no addendum when a sibling's draft is approved later, although its certificate names that holder.
- A successor has no limit on age although its predecessor had one, and nothing says so.
- A site that is frozen between its welcome and its first lease would not notice that another ran in its place.
- No unit test of the hub runs the database's merging thread any more.
- No outside test has tried a hospital with over 1,048,576 patients, Python learners across the upgrade, or backups during a partition.

## The checks

| check | commit | result |
|---|---|---|
| `.ci/run` on half of a machine whose load was 100 to 380 | 4bb29edc | We stopped it after half an hour, because one test was known to fail. Until then it had passed the lints, 119 Rust tests and about 45% of the Python tests. |
| The Rust tests without chaos, the Python tests and the open bugs' scripts, under a load of 130 to 290 | 351bbb61 | Of 3,461 tests, 22 failed. All but one were tests, schemas or imports that a fix had outdated, or faults of the fixes, and are mended. The ledger's repair of four 8 MB entries ran out of its 90 s at a load of 280, and took 69 to 81 s in three runs at 150. |
| The simulator, stopped after 12 of its 27 tests | 351bbb61 | Three failed. Two showed faults in the new rules of persons, and the third's output was lost. All three pass since. |
| The promise check with `trees`, two kinds of fault | before 351bbb61 | It flagged promise 65 six times, by a judge that did not know a new kind of line. It then crashed on a field that we have since taken out of the reply. |
| The promise check, seed 81101 | 351bbb61 | The newcomer raised no alarm. It flagged promise 65 in the same way 722 times, promise 45 twice and promise 80 107 times, and crashed in the same place. The mended judges pass that record for those three. |
| The outside tests' scripts for persons, members, backups, exports, cards, proofs and clients | 514edaf0 | 68 of 69 pass. The other waits for a webhook's pauses to pass 59 s after a hang, which they no longer do. |
| `.ci/run` | 514edaf0 | Five tests failed. Three runs of chaos met members without sepsis, which their judge did not know. One showed that a fix had silenced the standby of an emptied site, so we took it back. One showed that the fix of a removed site's metrics was incomplete. |
| The promise check with all its faults: `ridge` with seed 81101, and `trees` with seed 91002 | 514edaf0 | By today's judges, only promise 80 broke. 2,959 refusals followed an emptied disk, which was the fix that we took back. In the run with `trees`, 884 more followed a copied disk during `overlap-processes`, and are not traced. |
| `.ci/run` | dcc4bbc6 | One test failed, on [a bug that is now fixed](../bugs/lagging_hub_says_for_a_moment_that_it_is_ready.md). |

We did not run chaos at full size, new seeds of the simulator, the planted bugs, or the 30 repeats of each test on a busy machine.

## The judges that changed

Each was read by somebody who had not written it.

| judge | why it changed | the second reading |
|---|---|---|
| The simulator's handovers | They now last up to 38 s. | At first it also counted handovers that failed. It is as strict again. |
| The simulator's charts | It demanded erasures that now need proof, in 82 of 1,000 seeds. | Two new exemptions fit the rule, and two older ones became narrower. |
| Promises 130 and 229 | The rules of refusal and handover are new. | 130 is stricter, and 229 follows its promise. The runs no longer cover the default weights. |
| Promise 45 | Two rows of an index that share an id make one person, which the judge did not follow. | Both certificates were right. The wider kin also loosens promises 8 and 62 for 57 of 6,488 ids. |
| Promise 65 | An export now has lines for ids that another hospital asked for. | It is a little weaker, since it does not check those lines' times. |
| Promise 80 | A standby in a copied folder is silent until a hub has cleared it. That refused predictions for up to 2.5 s. | The first excuse had no end. It now ends once the site has reached the ledger. |
| Chaos, on members that are left out | A newcomer or an emptied site can have no septic hour, and its members then have no standing. | The first version still flagged newcomers, and excused an emptied site for good. Both are mended. The judge does not see the labels, so it takes a newcomer's word. `remembered` goes by the same status, and `forgotten` is unchanged. |
| The share of requests that need a person | A chart no longer erases. | After readmissions it is 4.85% by national number, and its bound went from 3% to 5.8%. |
| A unit test of scores | Its case of one shard was dropped. | No reason was given. It is back: the judge of retirements had tripped over patients who are held out, so the test now erases others. |
