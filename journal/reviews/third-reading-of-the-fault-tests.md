# Do the judges still excuse too much?

[Second readers](where-the-fixes-stand.md) named judges that were looser than their promises, and changes that nobody had read. Somebody who wrote none of them has tightened the former and read the latter.
**Nobody else has read the changes that this page itself describes.**

## What is stricter now

| judge | before | now |
|---|---|---|
| The end of a simulation | An erasure could stay open beside any draft, or an unsure hospital. | Officers then decide the drafts, operators write the losses off, and every erasure must complete. That concerned 426 erasures in 1,000 seeds with links, and 3,296 in 1,000 with charts. |
| `ResumeHubs` | Its test passed on any early purge or completion, even in a seed with no resumption, and the run ended there. | Only a holder whose enrolment that resumption lost is excused, the run goes on, and the test counts the resumptions. |
| `ReusedDraftId` | It judged nothing after a recovery. | Runs with links are judged whenever the ledger is not halted. |
| `forget` and `approve` in the federation's tests | They accepted a wait for any draft. | They demand completion. A test whose erasure must wait says so, and then fails if it completes instead. |
| Promise 5 | It judged no draft once any hospital had replaced a disk. | Only the chart's own holders count. Twins and charts that feeds have linked are judged too, and an erasure must outlast the purge of its draft's chart. |
| Promise 43 | An approval erased nobody whom it had not shown. | It also erases all whom it showed, a review binds a request, and a limit counts linked ids and the parts of a list. |
| Promise 52 | Any draft with records excused an open erasure. | A stranger's draft excuses none. All drafts are then decided, and every erasure must complete. |
| Promise 72 | The ten seconds began when a site named a leader. | They begin when a hub first says that it votes in a quorum. |
| Promise 82 | Keepers that lost their disks counted as left out. | They do not. |
| Promise 92 | Only decisions that had been answered were repeated. | Clients also hang up and try again. Every error must be `application/problem+json`, and every 503 must have `Retry-After`. |
| Promise 130 | It had no judge. | With members, one site has the default settings through storms and four faults. It must not answer with under 90% trained, and must answer afterwards. No other site may give that refusal. |

The judges caught each of the 12 new lies of the self-test. That of promise 82 got no new lie, and no bug was planted for the simulator's changes.

## The readings

| change | is it as strict as before? |
|---|---|
| The simulator's `ResumeHubs` | It loosened no earlier seed, but its own test was too loose. See above. |
| `real_site.rs` | Yes. A site now remembers its receipts, and is turned away before its operator consents, as a real one is. |
| The test of a successor | Stricter. It expects `unchanged` for `stored` only because an earlier step has stored those rows, and it still demands that the erased stay is kept out. |
| The test of a waiting batch | It is new, and demands one and the same refusal twice. |
| 765fe76a, a lost completion that waits for an unsure hospital | Yes. It may wait only for hospitals that the oracle knows to be unsure, and must now complete after their write-off. |
| 6662dd39, `maybe_stored` | Stricter for early completions. It excuses more waiting while a hospital is unsure, but each such erasure must now complete after the decisions. |

## The reading of these changes

Another reader found most of them as strict as before, or stricter, and named five that were weaker. We mended these:

- Three tests of `members_apart` had got `min_serving_share = 0`. They now run with the default too, where only the refusal for want of members is allowed.
- The simulator's last decisions could hide a needless wait. Losses are now written off first, and the saved links are checked again at the end.
- The judge of promise 5 excused a holder whose removal was proposed. Decisions on which the client hangs up race across two sites again.

These remain. The test of a shorter reprieve runs only with `min_serving_share = 0`. The leader's tests spare strangers only by dates that have a month.
The comparison of old archives does not pin the risks of d5d8d780's `mlp`, and verifies all certificates in one call.

A later reader found the excuse for a resumed hub too wide, and it now ends with the next survey. The check of drafts' ids skips those that a hub means to rename, without seeing that it does.
No test on real processes looks for a newcomer's false alarm after a recovery.

## Runs

- The check of promises ran with seed 91001, `mlp` and seven kinds of fault on dadfc442, in 123,103 requests. It broke promise 5 and no other. The first violation was an erasure that completed 33 ms before its draft's chart was purged, as in [a bug that was then open](../bugs/erasing_a_drafts_chart_by_name_completes_early.md).
- Seed 91002, with `ridge` and seven kinds of fault, broke promise 5 after that bug's fix too, in 31,909 requests. All three erasures were of [charts that feeds had linked](../bugs/erasing_a_feeds_match_by_name_completes_early.md). That bug has since been fixed.
- That run also showed that a clerk who asks with `wait=complete` repeats the request for 90 s if a draft keeps it open. That thins the load, and is not mended.
- Our first version of that judge compared the two `purged_at`, and was wrong. That time says when the holders purged, and is only shown after the decision.

## What is still too loose

- **`ReusedDraftId` failed for charts after a recovery.** In seed 700009557 on 765fe76a, the remark with a draft's new id was lost together with two disks, and its chart later waited under an id that had named others.
  That has since been [fixed, and is judged](../bugs/chart_waits_under_another_drafts_id_after_a_recovery.md). A ledger that has noticed no loss can still give a lost position to another link, as in seed 200000398, and the oracle allows that.
- The simulator does not demand that a stranger's draft keeps nothing open, nor that an erasure waits for a chart of its draft that is erased by name. Only the check of promises does.
- The share of promise 130 is not judged without a base. `resharding` and chaos still run members only with `min_serving_share = 0`.
