# Where does the storm stand?

After [the redesigns](where-the-redesigns-stand.md), five wrong answers were open and the checks failed. We mended those, split `protocol`, and began on the replayed model and the national storm. This page has each aim, met or missed, and every check.

## Lost data and wrong answers

| what went wrong | how we knew | where it is mended |
|---|---|---|
| A reported completion changed after a lost ledger. | Simulator seed 533 | [Every leader begins an era](../decisions/every-leader-begins-an-era.md) |
| An erasure took times that nobody had been told. | Known | The same |
| A site that had stored nothing counted as a holder, in three ways. | Two were known | [Where "nothing stored" is kept](../decisions/where-nothing-stored-is-kept.md) |
| A draft vanished while its hospital was left out of a recovery. | The promise check | [A draft outlasts its roster](../decisions/a-draft-outlasts-its-roster.md) |
| An undone merge came back, and a request that only a mirror's trail showed was lost. | Known, and a second reading | [A trail without its log](../decisions/a-trail-without-its-log.md) |
| A repeat got the case and time of a lost request, in two ways. | Reading, and a test that failed by chance | [Which line is the request?](../decisions/which-line-is-the-request.md) |
| A holder destroyed records for a request that no disk had. | A chaos test that failed by chance | [A request is saved before its records go](../decisions/a-request-is-saved-before-its-records-go.md) |
| A member served past the approved time under a new leader. | Simulator seed 700010966 | [Serving while retraining](../decisions/serving-while-retraining.md#a-longer-lease-moved-the-limit-under-a-new-leader) |
| A lookup reported a fence whose time no keeper had. | The work on lists | [A list in one call](../decisions/a-list-in-one-call.md) |
| A purge that had waited was dated too early. | A chaos test on a starved machine | [Its own page](../bugs/held_purge_is_dated_too_early.md) |
| The new trees gave four times the risk if all stays began alike. | An outside test | [That test](outside-test-of-trees.md) |

The last four came to light after the work on speed had begun. The first prototypes of how bases travel were written before the first six were mended, which our own rule forbids.

**Every change of a rule deals the simulator's seeds anew.** Seeds 533, 11504 and 700010966 each failed after a change that had nothing to do with the fault that they showed. So the checks' own seeds must run whole after each such change, and new seeds will probably find more.

## The aims

| aim | result |
|---|---|
| `protocol` is split, and `State` is divided | [Done](../decisions/splitting-protocol.md). Only two of the six parts keep all their fields private, and the office's workflows are still in `api`. |
| Built-in trees come within a point of pooled LightGBM | [Met in nine of ten cases](../decisions/trees-from-counted-bits.md). With `thresholds` at 40 hospitals they are 1.10 below. |
| Whoever proposes a model is told the share of a day that is refused | Done. |
| A quick replay is handed over | **Not in this release.** See below. |
| Replay comes near the roofline | **Not begun.** |
| A Python learner is tried on a GPU | **Missed.** None could be had. |
| A storm's ledger work takes 0.4 s at 60M identifiers | **Missed.** It fell [from 2.1 to 1.1 s](../decisions/one-read-for-each-erasure.md) at 6M, and has not been timed at 60M. The rest is processor time on the leader's thread. |
| A list is one object | Done [for clients](../decisions/a-list-is-one-object.md), and [in part inside](../decisions/a-list-in-one-call.md). The keepers still get a copy for each erasure, holders name each patient, and the ids go to the hubs twice. |
| A storm of 50,000 takes 1.5 s, and one of 5,000 on loopback 200 ms | **Missed.** The long storm fell [from 6.3 to 3.3 s](../measurements/what-lists-and-trees-gain.md), and the short one is level with 58204880. Loads beside the long one take twice as long, and we have not found why. |
| A storm with trees takes 2.5 s, and refuses nothing | **In part.** It takes 2.1 s, but refuses about a third of the predictions meanwhile where the trees matter, since no replay is handed over yet. |
| The fence does not wait for the round of bases | **Not in this release.** See below. |
| A node that is half alive costs no more than a dead one | **Not in this release.** See below. |

## Built, and not yet taken

These three change the rules, and the simulator had not run whole on any of them. Their commits are in the history, each with its own pages of the journal, but their changes are not in the tree.

| last commit | what it does | what it showed | what it lacks |
|---|---|---|---|
| 1bb04710 | It hands a quick replay over. Its rival, in which predictions wait, is d5df83aa. | The rival refused at most one prediction with trees, at a p99 of over a second. 5,800 seeds passed. | Nobody has seen a handover succeed on real processes, or timed it. Its oracle was changed after a failure that was not traced. |
| 135b84f9 | The hubs that do not lead carry a storm's bases. Its rival, which signs with some of the bases, is 609a6a62. | The rival loses 2.1 to 4.6 points on real records. At 40 hospitals the leader sends 3.5 MB for 4.9, and a storm is no faster. | It has not run at 400 hospitals, nor under chaos. |
| a69c17ba | A site that does not keep up gets no lease, and a slow leader hands over. | With a wrong MTU an erasure takes 0.2 s for 27, and with a slow leader 0.13 s for 3.4. Both are single runs. | It does not help if most hubs are slow. Its test of the handover passed with a broken probe. |

## The checks

**The redesigns' last commit failed in two ways:** at seed 533, and in the chaos test that showed the lost records.

**All checks then ran in a clean clone of a96ba143, on 20 busy cores, and failed.** Of 2,075 Rust tests 7 failed, of 929 Python tests 2, and of 161 scripts of bugs 1. The simulator failed at one seed, and we stopped it before its last tests.

| what failed | cause | what changed |
|---|---|---|
| Five chaos tests gave up without a verdict. | Nineteen ran at once. Each sends requests at a fixed rate, and predictions were 30 s late even with no fault. | Each now gets four cores. Their workloads, limits and seeds are the same. A starved machine has shown real faults, so it is still worth running them that way by hand. |
| One chaos test broke a promise. | The purge that was dated too early. | See above. |
| A test of travelling members failed in 5 of 8 runs. | A site may offer its new base before its members, and the test took the version for unchanged. | Two tests were replaced, and have had a second reading. |
| A test of a mirror found its erasure open. | It killed a site that the hubs may not have heard since their start. Forcing that order gave the same result. | The test now waits until the site is heard. |
| `test_the_first_calls_for_large_certificates_do_not_kill_the_site` lost a connection. | **Not found.** Its logs were gone, and eight more runs passed. Without its cap of 250 MiB the site takes about 300, so the site may have run out of memory. | Nothing. It is among the known issues. |
| The script of a repeat's time | The product. | See above. |
| Seed 700010966 | The product. | See above. |

**They ran again on 269d4e12, with the lists and the trees.** Every chaos test passed. One Rust test failed, and was right: a list's orders were no longer counted at their size in memory. The 939 Python tests passed, and so did the simulator's first 22, after which we stopped it to check the last fixes.

**Two outside tests** had about 20 minutes each on 269d4e12. That of [lists](outside-test-of-the-storms-lists.md) found nothing, and that of [the trees](outside-test-of-trees.md) one wrong answer. The date of a purge that waited, which brought certificate format 6, has had no tester.

**[The promise check](checking-the-promises.md#after-lists-in-one-call)** ran for eleven minutes on that commit, with 23 of about 80 kinds of fault. It found no loss and no wrong answer, and failed through a mistake of its judge.

**All checks ran a third time, in a clone of 64114891, and one test failed.** The 2,099 Rust tests, the simulator's 24 and 938 Python tests passed, and so did the scripts of bugs when run apart.
The failed test needs ten of its twelve septic hours in training. Since patients are held out for a score, three of them are missing in about one federation of 160. That test and one script now have 200 patients, of whom none is held out.
Both were run again, and the whole was not.

**A last second reading** found that change as strict, although those tests no longer have held-out patients. So are the two corrections of the judge of promises.
It found that the registries test had come to wait for its trouble to end, where it once demanded none at once. That is undone, and the test then passed twelve times on 269d4e12.
Promise 7 now says that purges which an earlier release dated keep their dates. Promise 188 is weaker by design, since `predict` now retries for one second and not for 30.

**A promise check of four minutes then ran on that program, with `--learner trees` and seed 74201, and failed.** It had 12 faults, 95,862 requests and 636 erasures, and found no loss and no wrong answer.
It broke promises 130 and 220 by refused predictions. Its set-up gives sites `min_serving_share = 0` only if the learner's flags name a layout, so these had the default, while its judge assumed otherwise. That is not mended.

Of 116 reproductions of earlier bugs in lists, loads, drafts, persons and stays, 115 passed on that program. The other did not find the program on its path, and passed once it did.
The tester's padded stays now get the risks of their control. Chaos at full size, new ranges of seeds and most planted bugs have not run on this code.

## Leads that nobody has reproduced

- A welcome carries no receipts, so a holder that returns might destroy records for a request that no keeper has.
- Just after a recovery, the export may briefly date a repeat as the lost request.
- A site that writes on another machine before it has joined, and then returns to its old machine and disk, may say that it stored nothing.
- The simulator's judge of charts has [two excuses](second-reading-of-the-redesigns.md) that nobody has traced, first at seeds 200000023 and 200000041.
- A Python learner with one shard can make a retired checkpoint again after an erasure of a held-out patient. The judge of chaos would take that for a broken fence. That has since been [reproduced and mended](../bugs/a-retired-checkpoint-came-again.md).
