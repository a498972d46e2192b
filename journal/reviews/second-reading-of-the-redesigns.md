# Did the redesigns loosen the checks?

A reader who wrote none of them compared every judge, oracle, planted bug and promise with those of 58204880, and then the tests that were deleted or lost assertions.
The verdicts come from reading, unless a run is named. No bug was planted for this reading.

**No limit, timing or seed of a fault test moved.** Some workloads did, and they are named below. One changed expectation hid a real fault.

## A stranger was erased, and a test had been changed to allow it

`a_feed_merges_two_shared_ids_unless_the_second_is_another_hospitals_too` had one of its five cases turned from "a draft" to "erased". We tried that case on real processes.
Ids are shared. Bob's records lie at one hospital, and Anna's at another, whose `load` token names Bob's id by mistake. Bob is then erased.

| what names Bob's id | 58204880 | the three rules, as first written |
|---|---|---|
| a link, and neither has a chart | a draft | **Anna is erased** |
| a link, and their charts differ in sex and date of birth | a draft | **Anna is erased** |
| a merge, and Bob has no chart | a draft | **Anna is erased** |
| a merge, and their charts differ | a draft | a draft |

Rule 2 took Bob's id for a requested number, which needs no date of birth. But it is his chart. An id of the carrier's own system that only other hospitals have for a patient now counts as a chart, so the dates must agree.
The case has its earlier expectation again, and `strangers` has a test of all the ways to name the id.

## Judges, oracles and planted bugs

| change | is it as strict as before? |
|---|---|
| Promise check: a late link may erase only through an approval | Stricter. Only a feed's link used to need one. |
| A contested number must leave drafts, where it used to have a choice | Stricter. The choice remains only if a load failed. |
| FHIR merges name a record number, and one by a national number must not join | As strict. The workload moved with the rule, and has one more shape. |
| The number on an erased chart | The judge forbade its erasure, but no client asked about it. **Three stories now look it up.** |
| Promise 130 | **Looser, as the promise is.** A site may answer with under 90% of the members if its status gave a low worth within 3 s. The judge takes that figure on trust, and only `worth` checks it. Refusals are now judged too. |
| Promises 220 and 221 | New. The deck has two more faults, and every run begins with backups, so an old seed gives another order. |
| Chaos: the client approves its own late link | The judge is unchanged. The workload has one more call. |
| Simulator: charts | Stricter about whom a request may erase, and the mistyped merge may now meet its number at its own hospital. It demands fewer erasures, as rule 2 does, but each chart that is left must be in a draft. A request inherits the allowance of *any* earlier one that reached its id, which is wider than its comment says. The limit of one true person still applies. |
| Simulator: whom an officer was shown (seed 41033689) | Slightly looser, and right. Any order of the same call that reaches an id may have shown it. The seed is kept as a test. |
| Simulator: links whose order was noted | **Looser.** Such a link may return as a draft whenever the ledger wrote a remark, and no longer only in doubt. The oracle takes the remark's word for that. It allows no further erasure, and no link to vanish. |
| Simulator: a holder that stored nothing | The first version took any site's word for all sites and all histories. Its author has since kept it for each site and history, and checks the claim against what the site could write. That is stricter than before. |
| Planted bugs | One went with its rule, two follow moved code, and two are new. |

## Promises

| promise | what changed |
|---|---|
| 1, 5, 8, 16, 26, 33, 45, 54, 64, 65, 105, 169, 171 | They are as strong or stronger, or have fewer open bugs. |
| 9 | Two open bugs became limits. The words are the same, and a moved stay still outlives its erasure under the default settings. |
| 37, 39, 67, 106 | Fewer ids are erased without a person. A merge by a national number, a second hop and a late link all wait in drafts, out of the model. Records that come under an erased chart's unrequested number are now stored in a draft, where they used to get 422. |
| 22, 130 | Weaker in the letter: a site answers without more than a tenth of the members if they measure as worth under a point. Promise 30 is unchanged. |
| 36 | It gains "or the operator vouches for it", which replacing always allowed. |
| 57, 180 | Weaker for availability only: an upgrade stops every node. |
| 82 | It had lost its link to the one open bug that breaks it. That is back. |
| 112 | **Later than before.** A registry's lost requests used to be trouble as soon as the site started. They now come back with the log. If only a mirror's copy of the log is gone, nothing says so until the next list is sent, and `tamsin recover` says that the ledger is whole. We saw that for ids that nobody held. |
| 221, 225, 226 | New and stronger wherever a log is left. With an earlier release's backup, which has none, lost links and charts are no longer named or turned into drafts. **That is weaker,** and promise 37 still claimed otherwise. |

## Tests

| tests | verdict |
|---|---|
| `test_lost_requests.py`, `test_refused_link_calls.py`, `test_restored_trails.py` | Demanding the same answers after a restore is stricter than demanding notices. But the table accepted any refusal of its own calls, compared no fence, purge, outcome or draft, could not see a lost withdrawal of an unlinked pair, and had dropped two histories. **It now has all of these,** and passes. |
| `test_registries.py` | The only test of `registry_requests_lost` was rewritten into one that never reaches it. **It has a test again.** |
| `test_restored_copies.py` | The set-up deletes the mirror's log, so that its assertions still concern the records alone. They are unchanged. |
| `erased_charts`, `plain_matches`, `postponed_drafts`, `vouchers`, and parts of `strangers` and `chart_versions` | They tested inference that is gone. `late_charts`, `idle_numbers` and `trail_checks` demand a draft or a halt in its place. The 422 for an earlier release's number is tested on a real folder. |
| `limited` | Beside the fault above, a chart two hops from an erasure is no longer set aside, since no draft would erase it. |
| Six scripts of true duplicates | They demand `fenced`, a draft and a working approval instead of an erasure. That is less than before, by design, and as exact. |
| The other scripts that moved to `fixed/` | Most have the same code. The rest demand more, or force an order that they used to race for. |
| Five deleted scripts | Each has an ordinary test. That of misspelt ids accepts records that stay on the disk, which is now a limit. |
| `depleted`, `member_reports`, `extent` | A large hospital's first training now stops the others. That trades answers for accuracy. |
| `test_disks.py`, `test_fhir_series.py` | The runbook's tests moved to `test_backups.py`. Each changed expectation of a series is a refusal of files that used to load. |
| Tests of mixed releases | They went with the second wire format. |

## What the promise check covers

The list has the brief's five promises and those of the redesigns. Under load and faults, the check judges backups, restores of every node, the three rules, late links and the default refusal.
It does not judge a trail without a log (226), long requests of links (105), misleading lists (109), series of exports (36, 125, 126) or accuracy (30). Those have only ordinary tests.

## A further reading

Another reader, who wrote none of it, went through what the first had changed or not seen, up to d3b98b68. Judges were tried on the records of seeds 73101 and 73102, and tests on real processes.

**One narrowed promise hid a fault.** Promise 112 had been reworded to fit a test in which a restore loses four acknowledged requests that the trail shows. That had been seen only for ids that nobody held.
It also happens to a patient whom only another hospital holds: [she is in the model again](../../tests/known_bugs/fixed/request_that_only_a_mirrors_trail_shows_is_lost.py), and `tamsin recover` says that the ledger is whole.
Release 58204880 fails that script too, but promise 226 now forbids it. A hospital that held the patient itself does halt. This is [now fixed](../decisions/a-trail-without-its-log.md).

| judge or test | verdict | what we did |
|---|---|---|
| Promises 8 and 38 in the two runs | They were the check. All twelve numbers were linked by an index, and were first looked up after their chart had been asked for. **But the correction only stopped asking.** | The judge follows that link, and the number is looked up after each request. It must stay while only the woman is erased, and go with the stranger's chart. Two new lies are caught. |
| Promise 65 | It was the judge: a draft's line belongs under its patient's case. **But the correction was looser,** and passed such a line under a stranger's case. | The id must be linked to that case's patient, as all 130 such lines are. Three new lies are caught. |
| Promise 130 | It follows the rule of worth, and so is looser by design. In seed 73102 it demanded 0 to 59% of the members, where it had demanded 90%. **The self-test missed its main lie,** a depleted answer. | The lie has the version with the fewest members, at a time when the site said that they were needed. It is caught. |
| Promise 67 | Its stories are stricter. Its lie could fall on a chart that may be overlooked, and in seed 73102 it was missed. | The lie takes a chart that must be in a draft. |
| The rest of `scripts/promises` | It is as strict or stricter. Merges by a national number moved with rule 1. | |
| Chaos: late links | It follows rule 3. A link whose approval gets no answer counts as unconfirmed, like any call without one. | |
| Simulator: `governing` | Only a dereference changed. | |
| Simulator: `charts` | It is stricter about whom a request erases, and drops numbers' drafts by rule 3. **Two excuses go beyond the rules.** No crossing is demanded once any chart of that person is erased, though a draft still is. And an unmerged duplicate needs a draft only if the ledger's roster has it, which would excuse the draft that [went missing](checking-the-promises.md#after-the-redesigns) in seed 73102. | **Neither is mended.** Without the first, 14 of the 1,000 seeds of charts fail. In 200000041, a request for a number leaves two charts that agree, after a third was erased. A draft demanded for any duplicate that was ever enrolled fails 37, first 200000023. We have not traced whether the product or that demand is wrong. |
| `test_histories.py` | The assertions are unchanged, but **no test was left with a mirror as it is now.** With its log, all four cases that we ran fail, since the recovery lists everyone until a write-off. That false alarm is in the runbook. | The abandoned mirror is tested with its log too: the alarm comes, nothing is undone, and the audit passes. |
| `audit_whose_worker_is_killed…` | It is as strict. The count only picks the trainer to kill, and the script fails if none waits. | |
| `weak_members_at_a_small_hospital…` | It is stricter. An unmeasured hospital of 30,000 records now causes a refusal, and 20,000 is the new case that does not. | |

| promises | verdict |
|---|---|
| 1, 5, 16, 26, 30, 33, 50, 54, 65, 82, 83, 87, 102, 126, 150, 171, 172 | The words are the same, and only their lists of bugs, tests or sources changed. |
| 8, 38, 45 | They are as strong. But they do not link to all the open bugs that break them: a holder that stored nothing, and the merge that an earlier trail brings back. |
| 36, 64, 67, 95, 105, 109, 115, 125, 169 | They are as strong or stronger. |
| 37, 39, 94, 106 | They follow the three rules, and the exit with 4 for a list that matches nobody. Promise 106 had come to need the *same* date of birth, although a year that agrees is enough and is judged. It has its earlier words again. |
| 107 | It now speaks of a token's links, and no longer of the token. A chart from such a token is judged by rule 2, like any other. |
| 9 | The words are the same. Its two limits have the remedies that were planned: declaring encounter ids unique, and sending the index again. |
| 22, 130 | They follow the rule that a site refuses exactly when what it lacks is worth over a point. Promise 30 stands. |
| 57, 180 | They follow from one wire format for each release, and cost only availability. The staged upgrade that was to make up for it is not built. |
| 69 | It follows from the rule that a resumed hub cannot replace the keepers, and costs only availability. |
| 112 | **Weaker, without a reason,** as above. |
