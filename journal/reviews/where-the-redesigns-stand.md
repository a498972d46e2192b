# Where do the redesigns stand?

After 58204880 we set out to end every known bug that loses data or answers wrongly, by replacing four designs that guessed. This page has each aim, met or missed, and every check. The wrong answers that it leaves open [have been mended since](where-the-storm-stands.md).

## The aims

| aim | result |
|---|---|
| The listed bugs of identity, restores, loads and members pass as ordinary tests | They do. A stay under two patients and a misspelt id need a hospital's word first, and are [limits](../../docs/limits.md) without it. Five new or remaining bugs are in [the known issues](../../README.md#known-issues). |
| Under 3% of requests need a person | Met by national number, at 42 of 2,000 also with readmissions. **Missed by record number with readmissions,** at 102 ([why](../decisions/three-rules-of-identity.md#what-it-costs)). |
| Less live code for identity | About 1,040 lines fewer, and 1,870 are in `state/legacy/`. The source as a whole grew by about 9,000 lines. |
| A trail never writes to the ledger | Met. **The price is a regression:** if only an earlier release's trails are left, an undone merge comes back ([the test](outside-test-of-restores.md)). |
| A trail's line is matched to its request by its identity | **In part.** [The start of its run stands in for an id](../decisions/which-line-is-the-request.md). |
| Times that somebody was told never give way | **In part.** One case of resumed hubs was open, and has [since been fixed](../decisions/every-leader-begins-an-era.md). |
| A load without a time never changes what a dated load wrote | Met, except under `replace=true`, and for labels that come with a dated export. |
| A site refuses exactly when what it lacks is worth over a point | Met where members have scores. A restart loses a hospital's score, and its members then count in full. |
| Default members come within a point of pooled training | At most 0.29 below it on new seeds, at 4 and 40 hospitals. **Missed at small hospitals,** and a weight that was earned [can be lost again](outside-test-of-worth.md). |
| The main job is no slower | **Missed.** A storm takes [a quarter longer](../measurements/what-the-redesigns-cost.md), and we have not found why. The recovery log's further copy is the first suspect. A storm with `mlp` now refuses nothing, where it refused about 10,800. |

Most decisions were argued, and only the chosen design was built. Their pages say so.

## The checks

- **Five outside tests** each had about 25 minutes: [persons](outside-test-of-persons.md), [lists](outside-test-of-lists.md), [restores](outside-test-of-restores.md), [loads](outside-test-of-loads.md) and [members' worth](outside-test-of-worth.md). Their fixes have had no second tester.
- **[A second reading](second-reading-of-the-redesigns.md)** found a test that had been changed to allow a stranger's erasure. Both are mended. It did not see three later changes: the mirror without its log in `test_histories.py`, the row count in `audit_whose_worker_is_killed…`, and `weak_members_at_a_small_hospital…`. Nobody has read its own changes to the judge of promises.
- **Both runs of [the promise check](checking-the-promises.md#after-the-redesigns) failed,** on an overloaded machine. Two causes are bugs of the product, and are among the known issues. It has not run on the final code.
- **Chaos with seed 770105** ran to its end at 58204880, with 5.2M requests, 44 faults and no violation. [The slow status](../bugs/status-waits-for-the-disk.md) has a likely cause, which is mended. It has not run at that size since.
- **A first run of all checks, on 2ca20c42, was stopped** at a load of over 1,000. Two of its first 52 tests had failed. `a_request_that_links_make_enormous…` passed on 3476ac74, which has a fix of previews. The output of `a_loss_that_most_hospitals_cannot_see…` was lost with the run, and somebody had also ended one of that run's sites by mistake.
- **The suites then ran one by one on 3476ac74 and just before it.** Nine tests failed, each for a cause that we found: four circles of imports, an outdated reference, six tests whose mirror now exposes the lost ledger, and a script that counted a trainer's rows.
- **All checks then ran in a clean clone of 037ed266, and failed in two ways.**
  - Two upgrades halted with nothing lost. A request had come while the site was checking its trail, and the check took that request's line for one that the ledger had lost. Lines of the running process no longer count. `test_a_request_that_comes_while_the_trail_is_checked_halts_nothing` forces that order, and failed before.
  - `a_candidate_forgets_too_and_serves_only_once_told_to` got one answer from six of nine shards, at a load near 950. All three sites had that version, so the leader had probably published it without the slowest site's offer, as it does after a few seconds. **That is not proved, and not fixed.** We ran the test 16 more times to trace it, and it did not recur. It has since been [forced and fixed](../decisions/a-switch-waits-for-a-slow-site.md).
- **The reproductions of earlier releases' bugs** passed folder by folder on each redesign's own code, but for a few whose set-up it made impossible. On the merged code, 201 of the 203 that concern these designs passed. The other two stopped in their set-up, and an adapted copy of one of them passed.
- No planted bug was run, and no GPU could be had.
