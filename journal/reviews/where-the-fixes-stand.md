# Where do the fixes of d5d8d780's bugs stand?

Independent tests left 152 scripts that fail at d5d8d780, and [three more tests](outside-tests-of-d5d8d780.md) added 27. Most are fixed, and each has a page. The open bugs with a script are in [tests/known_bugs](../../tests/known_bugs/README.md). This page says what has been checked, and what has not.

The limits that our pages admitted have their verdicts on [drafts](verdicts-on-drafts.md), [stays](verdicts-on-stays.md), [inputs](verdicts-on-inputs.md), [the model](verdicts-on-model.md), [the ledger](verdicts-on-the-ledger.md), [reports](verdicts-on-reports.md), [bounds](verdicts-on-bounds.md) and [the checks](verdicts-on-the-checks.md). Many of those rest on reading alone, and several faults are open with no attempt and no test.

## What independent tests made of the fixes

Every test found further bugs, so none of these areas can be called finished.

| fixes | commit | result |
|---|---|---|
| The first rules for drafts and charts | | Seven bugs, four of them new with the fixes. |
| The first rules for stays and dates | | Seven bugs, five of them new with the fixes. |
| All the first fixes, in [three tests](outside-tests-of-the-first-fixes.md) | 95fbf781 | 19 bugs. The check of promises passed twice. |
| The audit trail's gate, long lists and bounds | 08eb63f5 | Seven bugs, one of them new with the fixes. |
| Weights, standbys, implausible loads, partial exports and dates of birth | 08eb63f5 | Eight bugs, four of them new. In eight upgrades node by node, no version gave two risks. |
| Erasures that wait for drafts, and the charts of erased patients | eb25058b | Eleven bugs. No erasure was stuck in 1,700 random worlds. |
| Resends, rewritten numbers and the refusal while members are retrained | eb25058b | Six bugs, three of them new. |
| Resumed hubs, saved answers and etcd | eb25058b | Three bugs, two of them new. Three upgrades under load with a lost ledger changed no status and no model. |
| All the fixes up to then, in [three tests](outside-tests-of-the-later-fixes.md) | dadfc442 | 19 bugs. |
| Erased charts, a stay's aliases, travelling members, welcomes, trails and registries, in four more | 24deac5e | 25 bugs, seven of them new. |
| All the fixes up to then, in [five tests](outside-tests-of-84abcf5a.md) | 84abcf5a | About 38 bugs. Both runs of the check of promises failed. |
| Series of exports, histories, rewritten numbers, reused ids and learners, in [three more](outside-tests-of-84abcf5a.md#three-tests-of-c5c58c2f) | c5c58c2f | 24 bugs, 14 of them new. |
| Resumed hubs, refused loads and restored trails | 7150419f | Five bugs. |
| All the fixes up to then, in [four tests](outside-tests-of-50c21acd.md) | 50c21acd | 27 bugs. All three runs of the check of promises failed. |
| The fixes of those, in [four more](outside-tests-of-50c21acd.md#four-tests-of-e79c60db) | e79c60db | 47 bugs, about 20 of them new with the fixes. Four fixes were undone. |
| All the fixes up to then, in [six tests](outside-tests-of-06b20d1d.md) | 06b20d1d | 31 bugs. The check of promises and seven upgrades passed. |
| The fixes of those, in [five more](outside-tests-of-06b20d1d.md#five-tests-of-the-fixes) | up to ae2e57ef | 29 bugs, 18 of them new with the fixes. Five fixes were undone. |

## Fixes that no independent test has seen

Commit fce36a2f undoes one fix, and widens the words that mark a pressure as arterial. Independent tests only read the latest fixes to the console and to signing in, and an audit's second try. They tried the time for joining Ray only with a mock.

Three designs keep giving relatives of their bugs. A resend infers from checksums which of two undated values was confirmed. A series of FHIR exports is judged by what its files happen to say. After a restore of every node, an audit trail stands in for the ledger.

## What second readers made of the changed fault tests

They found most as strict as before, or stricter. Two that had become weaker are mended: the test of a proposed learner, and the written-off loss under default settings.

[A third reading](third-reading-of-the-fault-tests.md) has tightened the other judges that they named, and lists what is still too loose.

## Failed runs

- All checks ran on 08c2be9a. Two Python tests failed, one through a race over which refusal an approver gets, and one through its set-up. Simulator seed 100010151 failed too. There a complete erasure only gained a name in `unfinished`, so the oracle was wrong; a second reader accepted its change.
- The check of promises failed on eb25058b with seed 83001. It broke 32 eight times and 63 495 times. Both began when a newcomer said `records_missing` after a recovery, though it had lost no disk. [A newcomer's first load](../bugs/newcomers_first_load_precedes_its_copies.md) is the likely cause; that is not proved.
- All checks ran on 24deac5e. Only an expected failure was wrong, since its bug had just been fixed.
- All checks ran on ad4323e7. Two modules imported each other. The new test of a trimmed member timed out, probably since it had read its version before the paused site was back. It now asks both sites each time. A second reader would also have it demand that this version is settled.
- All checks ran on 527694d7, and one test of a restored mirror timed out. It looked for the halt in the site's status, but that site vouched by itself after a second. With a pause of four seconds before the look, the status had lost the halt too. The test now reads the site's log as well. [A second reader](fourth-reading-of-the-fault-tests.md) has narrowed that, and traced why the site vouches.
- All checks ran on 03f9cbbb. A test of series still expected a later laboratory export to leave both of a stay's times alone, although it had one of that stay's results. It now demands that only the newest time moves, as [that fix](../bugs/retraction_in_a_second_selection_gets_the_firsts_time.md) intends.
- All checks ran on e79c60db. A test of trimmed members failed through [the fallback layout](../bugs/held_back_layout_takes_over_after_a_lost_disk.md), which is undone.
- All checks ran on d0b70c3f, and only [the script of a new leader's certificates](../bugs/new_leader_without_keepers_withholds_old_certificates.md) failed. **We have not proved why,** since it kept no reply or log, and 344 further runs passed.
  Killing the leader just after the completion gave that refusal in 4 of 16 runs, which is the fix's stated cost. The script now looks the erasure up once more after it is complete. By reading, the leader has written `Saved` when it answers that.
  It also did not wait for the third hub. Without that hub the leader's death ends the quorum, and the ledger may not yet hold the event `Saved`. The script now waits for every hub to vote, and prints the reply and the logs if it fails.
  A second reader finds it as strict as before, and saw a gap in the product, which now has an expected failure. Until all hubs have been up together, no `Saved` is written, so a new leader without keepers refuses even old certificates.
- All checks ran on 3ad9841e, and a browser test of signing in failed. It saw the dead site's error instead of its mocked 502. We guessed that a mock for one use was removed while it answered, and let it stay. That guess was wrong.
  In a small loop on a busy machine, 18 of 13,668 requests got past a mock for one use, and 44 of 11,312 past one that stayed. None of 49,734 did if any route had been set before the page loaded.
  So the race lies in turning interception on. Every test that mocks a reply now does that first, with `intercept_requests`. The assertions are the same.
- The expected failure of a long request of links is a race, but showed its bug in 24 of 24 runs on a busy machine, and gets three tries. It still did with the second call delayed by 5 s, and missed at 12 s.
  We tried a proxy that held the request back, and dropped it: the same delay then gave a 503, which would fail the checks without a second try.
- Simulator seeds 7674, 17930, 19854 and 100010601 failed when new messages changed their paths. The first two showed bugs, and the others errors of the oracle. All are mended.
- An outside checker with overlapping faults passed on eb25058b with seed 83021, in 41,025 requests and 140 faults.
- A chaos test failed once under load, through [a newcomer's false alarm](../bugs/newcomer_says_records_missing_after_a_recovery.md).
- The test of a successor once failed at its last audit, at a load of over 100. We have not found why.

## What was not checked

- The tests of 70aaced7, of owed erasures in parts, of spent reserves and of two invitations were not seen to fail in Rust. The mere check of a load, a restored site's slow replay and a long receipt for a site of d5d8d780 have no test here.
- Many new Rust tests were not seen to fail without their fixes, although the scripts of their bugs did.
- [Three of the last checks failed](outside-tests-of-06b20d1d.md#the-last-checks), and are not traced. Chaos at full size has not run on a quiet machine, and 33 planted bugs were not tried.

## Leads without a script

Placeholder dates in older folders may rule out true matches. The newest leads are on [the page of the last tests](outside-tests-of-06b20d1d.md#leads).
