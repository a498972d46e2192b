# Are the fault tests that changed in and after 84abcf5a as strict as before?

Somebody who wrote none of the changes after that commit compared each with what it replaced. Five were weaker, and we have mended them.
**Nobody else has yet read those mends.**

## What had become weaker

| change | what it had lost | now |
|---|---|---|
| The meeting of two histories in `tests/test_histories.py` | Nothing checked the resend of patients who were both disputed and outdated. | It must store exactly the disputed hours whose later value was the mirror's. The reader proposed a lower bound by patients, but the exact count of hours holds in all 36 steps, six of which have such hours. |
| `keeps_the_newer_values` in `crates/unlearn/src/tests/mirror.rs` | Its fixture supplied the order of runs, so no case had a reboot. | Each case also runs without that order. The site must follow the ledger, keep no rival frame and have its twin's model. |
| Promises 20 and 73 | They called a breach "the cost of keeping promise 16". | Both are marked as broken, with a known issue and [a script](../../tests/known_bugs/ledger/last_hospital_gets_no_lease_from_a_paused_hub.py) that is expected to fail. |
| The scripts of five fixed bugs | They were deleted, and three had only tests of the protocol in their place. | They are in [`tests/known_bugs/fixed`](../../tests/known_bugs/README.md), and must pass in one run. Their faults and limits are those of 84abcf5a, except that the refused load must now get 503. Each passed five runs of five, on a machine with a load of about 100. |
| The two unit tests of `retraining.rs` | They went with that file, and its successor `train/service.rs` had none. | `member_reports` in `crates/unlearn` checks every contribution of a real scheduler. No slice counts as retraining in a first training, a load, a switch of learner or a loss of checkpoints. After an erasure, every missing slice does until it returns. |

The oracle's comment also said that a resumed hub's losses are released on the keepers' word. Any first grant of a lease releases them, and the comment now says so.
None of the restored checks needed a change to the product. Each of three mistakes that we planted in `service.rs` failed a test. The test of loads caught none, since a load leaves no slice missing.

## The reader's other verdicts

These are looser, and rightly so.

| change | why |
|---|---|
| The oracle's release of losses that nobody could report | Promises 16 and 18 bind from a report or a 202. |
| `awaiting_people` | Promise 52 lets an erasure wait for somebody's decision. |
| `lacks_day_between` | Promise 106 crosses no number that a third chart puts in doubt. |
| `ever_had` | Of a cancelled draft, a recovery brings back only the cancellation. |
| Two tests of `plain_matches` | Promise 38 lets nobody else be erased. |
| The test of power losses in `mirror.rs` | The silence that it used to demand hid lost corrections. |
| The test of a write-off in `tests/test_restored_copies.py` | Nothing shows which of the copy's two hours was given up. |

**Stricter** are `Guarded`, `check_renamed`, the removal of `excuse_lost_enrolments`, `judge_refusing.py`, the store's test of its clock, `recover_from`, `depleted` and `reprieves`.

**As strict as before** are the counts in `copies` and `storms`, and the tests of an abandoned mirror and of a prolonged alarm.

## The test of a restored mirror

Commit 84abcf5a let `recover_from` in `tests/test_restored_copies.py` find the halt in the site's log, where it had needed the site's status. This is its second reading, by somebody who did not write it.

**The verdict.** The old wait was wrong for one of the callers, which restores the site's folder together with the ledger. Its halt ends by itself, so the wait was a race. That test's faults and its assertions about the records are unchanged.
But the change was too wide. The other callers restore only the ledger, and their site must name the halt in its status until an operator consents. They had come to pass on a line in the log. Only the first caller now reads the log.

**Why that site vouches by itself.** Its folder and the ledger come from one backup, so the ledger continues the head on its disk. Only its witness in memory has a later head, and that makes the hub halt.
A site asks for consent only before it lets go of the head on its disk (`History::open`). This one therefore gives back what it has, reports an unknown loss, and vouches. It is the only hospital, so the halt ends after one lease, which is a second in that test.

**Whether that is right.** An operator could bring nothing back, since no copy of the lost entries is left, and `records_missing` stands until somebody writes the loss off.
But promise 175 says that nothing is served until operators recover the ledger, and here the site serves again without them. It takes a restore of the hubs and of every site, on machines that were not rebooted.
That was a bug, and [has since been fixed](../bugs/halt_ends_without_an_operator_if_every_site_went_back.md).

**The other Python tests that wait for `tamsin recover` in a status** have no such race, by reading. Most ask a site that has kept its disk, and whose trouble lasts until its operator consents.
`test_lost_lease.py` and `test_lost_requests.py` ask a restored site too, but another hospital keeps their halt from ending.

## The reading of these changes

Another reader found them stricter, and two further changes of the simulator's oracle rightly looser: both excuse only a wait for a person, and everything must complete after the decisions. Three tests were weaker than their predecessors.

- The tests of `slices_retraining` lacked the case in which only some missing slices are being retrained. `lost_checkpoints_and_an_erasure_in_another_shard_are_counted_apart` now has it.
- The test of restored copies accepts a halt that has ended by itself. That was [a bug](../bugs/halt_ends_without_an_operator_if_every_site_went_back.md), and the test is strict again.
- A test of series no longer demands that a corrected sex outlasts `--fhir-replace`. That is [a bug](../bugs/older_export_undoes_a_sex_that_only_patients_corrected.md) too, and has one.
