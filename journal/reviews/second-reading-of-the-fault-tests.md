# Are the fault tests as strict as their promises?

An audit of the changes between 6881317d and d5d8d780 listed 22 that loosened a judge or a fault test. Eight had no recorded second reading, and some of the others had been found too wide and kept.
Somebody who wrote none of them has now read each missing one beside the code that it replaced, and tightened the judges of [`scripts/promises`](../../scripts/promises/README.md).
The verdicts on chaos and the simulator come from reading alone. **Nobody else has read the changes that this page itself describes.**

## The missing readings

| change | is it as strict as before? |
|---|---|
| bdf233e5, a further cause of addenda in judge 62 | The case is right: a holder that loses its disk with the ledger between the purge and the completion cannot be named. But the judge dated both steps by when a client first heard of them, which can be minutes late. **Tightened.** |
| b867f6c1, judges 14 and 18 | Yes. Members get the approved time, which the promises give them, and the base, stays and unreachable holders do not. But after any lost ledger, every erasure could lack its duration. **Tightened.** |
| b867f6c1, judge 53 | Nearly. It accepted 422 for every call that names stays, and the judges of stays look at only three of those calls. A site could deny a dated stay, and the scene would skip its verdict. **Tightened.** |
| 39d3e52e, longer waits | Yes. Promise 52 is still recorded as broken after 40 s, and the longer wait only lets the other promises get their verdicts. Each try of the scene for promise 77 can fail. |
| 2547d0da, tracing in chaos | Yes. The judge counts only the replies that follow the healing, and the last pass still asks for everything. So a passing loss of traceability was never judged there, before or after. `scripts/promises` judges every such reply. |
| 117f21b6, stays beside serving while retraining in the simulator | It loosens no earlier seed. But it exempts stays from the only time limit that the simulator has, and promise 83 gives them a shorter one. **Still too loose.** |
| d320b2d1, the seeds that must never refuse | Yes. The rough seeds draw the same faults as before. The gentle ones lose the added faults and gain the demand that nothing is refused. |
| 2738cbfe and 0e233b6e, the expected failure of seed 100418147 | Yes. The scripted test failed for the same reason, and now passes with one more identifier to follow. It no longer depends on a seed's path. |
| a7166e9a and d7b25143, chaos faults that run only on request | Nothing was lost, and two tests in `tools/lab/tests/lab/chaos.rs` request all five. They never meet a removal or a restored disk. |
| 6980fd83, lease faults only at the end | Nothing was lost, but no ordinary fault struck under a long lease. Overlapping faults now strike under the default one. |
| 4f29bfa5, exit codes in judges 45 and 46 | Stricter. A certificate must give exactly 4 if its signed summary shows work left and 0 otherwise, and a forgery must give 1. Two new lies test that. Whether the summary is true is left to promises 39, 62 and 63. |
| f3ddc875, full disks and eight patients in the simulator | Stricter. The excuse for a disk that was ever full is gone, and the bound of eight patients is asserted. |
| 3aef345c, erasures that wait for a draft or an unsure hospital | No, in two places. Judge 52 excused any open erasure that named a draft. And the patient whom only the lost disk had was no longer judged, so a plain `not_found` would have passed. **Both tightened.** |

## What is stricter now

| promise | before | now | what showed that it can fail |
|---|---|---|---|
| 18, and 66 for a late link | three leases and 3 s, which is 84 s by default | one lease and 11 s, or three leases and 1 s if that is less | a lie at 38 s |
| 19 | a lease and 5% | a lease, since all nodes share one clock here | a lie at a lease and 1% |
| 10, 16 to 18, 66 | Nothing was inferred of a chart that had ever been near a draft. | That ends once every list that named it is cancelled. | In the record of seed 81001 the judge draws 573,384 inferences in place of 387,288. No lie aims at the new ones. |
| 18, the stated duration | It could be missing after any lost ledger. | The loss must follow that erasure's request. | not tried |
| 48, 65 | Any gap in a site's trail excused any lost request. | The gap must cover the request's time. | a lie, and two real bugs in seed 82001 |
| 52 | Any named draft excused an open erasure. | The draft must still open, and name somebody whose records were sent. | a lie |
| 53 | 422 passed for any call about stays. | It passes only where promise 83 or 84 judges it. | a lie |
| 62 | The purge and the completion were dated by the first client to hear of them. | Their own times count, if those are earlier. | a lie |
| 63 | Only a patient who was also held elsewhere was judged. | Both patients of the found backup must end as `erased`. | a lie |
| 69 | 1 s on top of the slowest request before the fault, so up to 2 s | 1 s on top of the median one | a lie |
| 82 | A recovery without a quorum excused every earlier step of the run. | It excuses only the steps of the same fault. | not tried |

The changes to the stated duration and to promise 82 come from [the unreleased version](../bugs/bugs-of-the-unreleased-version.md).

**Why 38 s?** A hub renews leases on a version that has an accepted patient for twice the time after which a site counts as away, and one second more (`time_limit_ms`). That is 11 s at most. A site that is cut off just then
serves for one more lease. The simulator uses the same sum. In seed 82003 the last such answer came 25.5 s after its 202, since the hubs give up on a silent holder after a second. No scene yet makes them wait the whole 11 s.

## What the check gained

It had passed a million requests at d5d8d780, with over a hundred bugs there. Its faults came one at a time, with healing in between, and its clients never sent anything twice.

- **Overlapping faults.** Three threads kill, stop, freeze, reboot and cut at once, replace disks with backups of any age, and lose the ledger during its recovery. They stay within the promises, so only a minority of the keepers lose disks.
  They leave no hospital out of a recovery, and do not reboot in the bout that loses the ledger.
- **The default lease,** which the check reads from `tamsin init`. A holder and a bystander are cut off under it, and then the overlapping faults strike for two leases.
  The other faults keep their 1.5 s, since each would otherwise take minutes.
- **Seven histories of a chart,** with merges, undone merges, and older or undated versions that come again.
- **Decisions that are sent twice,** with judges for promises 43 and 92.
- **A batch of the limit on age** in which a date is corrected while it waits.

The new faults and stories change what every seed deals, so earlier seeds do not repeat their order.

## The runs

They had `ridge`, 5 sites and 3 hubs unless the table says otherwise, at a load of 70 to 140. Each had only the faults named, so none tested every promise.

| commit | seed | faults | requests | promises broken, and how often |
|---|---|---|---|---|
| 95fbf781 | 82001 | the three overlapping kinds, and both of the limit on age | 80,273 | 48 (15), 65 (76); 92 (7) by a mistake of the check |
| d5d8d780 | 82002 | five, with only the two new stories | 26,448 | 38 (157), 42 (26), 43 (39), 67 (30), 86 (1), 92 (39), and 10, 16, 17, 32, 33 and 45 |
| 95fbf781 | 82003 | both under the default lease, and a backup that turns up | 135,629 | none |
| fe5210a9, a debug build | 82004 | two overlapping kinds and four others | 62,106 | 81 (10) |
| 95fbf781, Python, 1 hub, serving while retraining | 82005 | four in which training hangs, and overlapping disks | 81,163 | none |
| a debug build from before fe5210a9, 8 sites | 82006 | overlapping disks and ledgers | 64,158 | 63 (299) |

- **Seed 82001** met two bugs that were known and not yet fixed in that build: [a rollback just after a request](../bugs/rollback_after_request_loses_its_case_without_gap.md), and [a second start before a recovery](../bugs/restart_before_recovery_hides_the_trails_gap.md).
  Both sites had a gap of another time, which the former judges would have taken as an excuse.
- **The mistake.** The first judge of promise 92 wanted the first answer from any site. Only the site that took an approval remembers it, and another answers 404 and erases nobody. The judge now compares the answers of one site.
- **Seed 82002** shows that the new stories find the bugs of d5d8d780. Strangers were erased by all 18 undated charts, all 12 undated merges and 39 second approvals, and the batch erased its corrected stay.
  The first violations of promises 10, 16, 17 and 45 name such strangers, and those of 32 and 33 count too few records. We did not trace them all.
- **Seed 82004** found that a wait for `complete` now ends at once if the erasure waits for a draft, which promise 81 does not allow. The judge is unchanged.
- **Seed 82006** ran by mistake on a build that still ended an erasure as `not_found` while a hospital was unsure. That is the known bug, in seven erasures. It was not repeated on a later build.

Two whole runs of the former check, seeds 81001 and 81002 with 703,029 and 830,875 requests, kept all 68 promises at 95fbf781. The first was judged again for promises 10, 16 to 19, 43, 53, 62, 66 and 82, and keeps them.

## What is still looser than its promise

- **The simulator judges promise 18 only while members serve during retraining,** and then neither for stays nor after a rollback. `TimeLimits` should give the strict limit to every other erasure, and keep its limits across a rollback.
- **Chaos excuses a version that only lost entries named,** although each site that served it must still trace it.
- **Chaos believes a date from before a lost ledger** unless a lookup contradicts it. Nothing outside the product can know better.
- **Judge 52 lets the operator write off** what a site still misses after a full resend. The check's own corrections can cause that, which is a listed limit, but the judge does not ask whether they did.
- **Judge 62 accepts an addendum from any hospital that was sent a linked identifier.**
- **Judges 18 and 19 go by the longer lease** until the hubs say that it has run out everywhere.
