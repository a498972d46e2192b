# What the fixes after 9c4fe45 cost

Each bug's page has its own cost in availability and formats. This page has what they cost together in time, and the runs at the brief's size.

## A storm, and one erasure

`tamsin-lab bench --hubs 3 --scenarios single,storm` ran at 9c4fe45 and at 914a692 alternately, three times each, on an otherwise idle 32-core AMD EPYC VM.
That is 40 hospitals and 12M records with the default learner. All three runs are shown, in milliseconds unless it says otherwise. No prediction was refused.

| | 9c4fe45 | 914a692 |
|---|---|---|
| One erasure acknowledged, median | 8.0, 7.0, 6.8 | 10.1, 8.4, 9.2 |
| One erasure complete, p99 | 67, 64, 66 | 66, 58, 68 |
| A storm of 5,000 acknowledged | 198, 150, 142 | **462, 405, 365** |
| The storm complete, p99 | 682, 599, 561 | **874, 767, 644** |
| Predictions during it, p99 | 12, 10, 13 | 14, 15, 13 |
| Loading, in seconds | 8.8, 7.6, 7.2 | 9.0, 8.3, 7.9 |
| A hub's peak memory, in MB | 297, 323, 331 | 370, 367, 353 |

A storm takes about a quarter longer, and its acknowledgement over twice as long. We did not profile it. The likely cause is that a request now waits until a second hospital has saved a copy.

The same comparison was made again at b1553be, which also keeps a site's audit trail in the ledger and spares of its recovery log.

| | 9c4fe45 | b1553be |
|---|---|---|
| One erasure acknowledged, as the summary line gives it | 13, 15, 16 | **25, 25, 27** |
| One erasure complete, p99 | 71, 56, 60 | 67, 62, 68 |
| A storm of 5,000 acknowledged | 146, 126, 150 | **419, 451, 490** |
| The storm complete, p99 | 616, 637, 602 | **674, 758, 814** |
| A hub's peak memory, in MB | 315, 308, 304 | 389, 382, 410 |
| All disks together, in GB | 1.72 | 2.04 |

It was made a third time at ef2ff63. The only later change to the program takes back two rules for records after a recovery.

| | 9c4fe45 | ef2ff63 |
|---|---|---|
| One erasure acknowledged, as the summary line gives it | 20, 17, 21 | 25, 22, 27 |
| One erasure complete, p99 | 61, 69, 60 | 68, 59, 66 |
| A storm of 5,000 acknowledged | 162, 171, 151 | **473, 477, 509** |
| The storm complete, p99 | 638, 732, 536 | 737, 720, 755 |
| A load during the storm, median | 119, 122, 114 | **244, 262, 195** |
| Predictions during it, p99 | 10, 17, 10 | 8, 14, 11 |
| A hub's peak memory, in MB | 323, 314, 317 | 404, 388, 390 |
| All disks together, in GB | 1.70 to 1.72 | 2.10 to 2.11 |

No prediction was refused. Slow members were not timed.

## Chaos at the brief's size

`tamsin-lab chaos --hubs 3 --duration 3m --seed 770105`. There are four more kinds of fault than at 9c4fe45, so the seed deals them in another order.

| commit | machine | result |
|---|---|---|
| 9d39b53 | 32 cores, with a load average of 60 to 340 from other work | **Failed `recovers`** after 28 faults, 5.5M requests and 105,676 erasures. No other promise was broken, and the twin was not reached. |
| aabbf5c | the same, with a load average of 35 to 110 | **Failed `recovers`** after 28 faults, 8.2M requests and 101,971 erasures, and the twin was not reached. It also [broke `whole-person` twice and `late-link` three times](../bugs/linked_id_waits_at_a_recoverys_end.md). |

In both runs the last recovery was not done within 300 s. We looked into the first. Six losses of the ledger were recovered from. The seventh recovery took about 330 s, where 300 are allowed. The leader stayed in office throughout, which it did not at 9c4fe45.
But each of the 40 members gave back its whole copy of the history, and began again at every `tamsin recover`. [That is fixed](../bugs/recovery_takes_every_history_back.md).

With that fix the same command **passed to its end**: 44 faults, 5.3M requests, 109,501 erasures and the twin, with no violation, in 23 minutes at a load average of 45 to 210. Its slowest erasure took 53 s.
That build was f45ae3e with an early form of 81570fb, so it lacked the commits between them. Two runs of still earlier forms were stopped by hand after about 12 faults, with no verdict, to fix what their profiles showed.

Later builds take much longer over the same run. Before each loss of the ledger it traces every version that was ever served, down to the checkpoints. Versions of lost entries used to end that at once with 404,
and [can now be traced](../bugs/lost_version_cannot_be_traced.md), so at b1553be one such pass took ten minutes.

| commit | result, on 32 cores that were busy with other work |
|---|---|
| b1553be | **Passed** in about 55 minutes: 44 faults, 10.6M requests, 132,274 erasures and the twin, with no violation. |
| 855788f | **Passed** in under 40 minutes: 44 faults, 7.8M requests, 121,036 erasures and the twin, with no violation. |

## The simulator

At 855788f, 49,998 of the 50,000 new seeds from 9,000,000 kept every promise. The failures were [damage that went unreported](../bugs/rot_with_a_lost_confirmation.md) and [a wait for a newcomer](../bugs/unaware_newcomer_is_awaited.md). Both are fixed.
Of the planted bugs, only the eleven about links were planted again.

These runs came after those fixes and the hubs' witness, with a model that no longer excuses rot. They lack the later changes to large messages, audits and large requests.

| seeds | result |
|---|---|
| 50,000 new ones from 10,000,000 | **One failed.** In 10018690 [a held-back request came back without the order of its link](../bugs/held_back_request_forgets_its_link.md), which became a draft. That is fixed. |
| the same, after that fix | All passed. |
| 15,000 new ones from 10,050,000 | **One failed.** In 10054841 the same happened to a request that was not held back. That is [fixed too](../bugs/held_back_request_forgets_its_link.md). |

These ran at c5eeff2, which has those changes. Each ran once.

| seeds | result |
|---|---|
| 10054841 | Passed. |
| 50,000 new ones from 12,000,000 | All passed: 311 simulated hours, 1,356,657 faults, 38,143 recoveries and 710,908 erasures. |
| 10,000 from 10,000, with `Scenario::narrow` | All passed, also [the two that had failed](../reviews/third-attack-on-leases.md#what-held). |
| 40,000 new ones from 14,000,000, with `Scenario::narrow` | All passed. |

At 5954924, all of 50,000 new seeds from 13,000,000 passed: 313 simulated hours, 1,372,053 faults, 37,333 recoveries and 716,350 erasures.
