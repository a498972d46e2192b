# A storm's work on several threads

**The problem.** A storm of 50,000 at 40 hospitals took 3.3 s, against an aim of 1.5. Its ledger work at 6M identifiers took 1.1 s, against 0.4. Loads beside it took over 2 s.
**All three aims are still missed.** The ledger work now takes 0.65 s and the acknowledgement comes a quarter sooner, but the whole storm gains only about a tenth on one machine, and the loads gain nothing.
No message and no stored byte has a new format.

## The profile

We logged each step of the leader and of every site, and sampled them with `perf`. The machine was busy, so these are processor times.

- **The leader's thread spent 2.2 s on the storm.** About a third of that sealed the keepers' copies, in stretches of 8,192 erasures, one stretch for each step.
  Searching tables was a third of the samples that we could attribute. An erasure is looked up by its pseudonym about ten times, in no order.
- **The 202 came about 2 s after the site knew of the acceptance.** It waited for the trail's deposit, which went in seven pieces of 128 KiB. Each took a write, and then a head at the keepers, which queued behind their long pages.
  Pieces do grow once a full one has been quick, but the batch had been cut by then.

## What we chose

| option | why it was or was not chosen |
|---|---|
| One status and one copy for each class of erasures | It removes most of the work, but every field that a status reads must then be part of the class. Not built. |
| One sealed copy for a whole list | It would cut the keepers' bytes too. But it is a stored format that recovery rests on, and we had no time to test that. Not built. |
| Seal on another thread, from a clone of the state | The next change would copy every unsaved row. |
| Another allocator | `malloc` and `free` are about a quarter of what remains of applying an entry. It would change the memory of every node. Not tried. |
| **Share the reading among eight threads, and wait for them** | Chosen. The rules keep their order and their answers, and need no clone (`tables/src/parts.rs`). Under 2,048 rows no thread starts. |

Whatever changes the state is judged on several threads only if it is a pure function of one erasure or person. An outcome that may rest on what was remembered of other persons is still found in turn, so a replay gives the same state.

## What each change gains

The first two rows are from `tamsin-lab history --identifiers 6M --requests 600k --batch 1000`, and the next two from the storm below. Both ran on an idle VM with 32 cores, in turn with 0718e156, three times.

| change | commits | figure, in ms | before | after |
|---|---|---|---|---|
| A hash table of the newest erasures, sorted batches, and judging in parts | 3a82261d, 02551447 | applying the requests | 295, 483, 302 | 142, 170, 162 |
| | | applying the fence and the attestations | 289, 352, 327 | 204, 240, 224 |
| Statuses and receipts in parts | f35c9808 | all statuses, three times | 321, 411, 310 | 58, 65, 66 |
| Eight stretches sealed side by side | 9ccc7842 | sealing 50,000 requests | about 230 in seven steps, on a busy machine | about 30, in one |
| The deposit in three writes | 270a0d05 | the acknowledgement, with all the other changes | 2,153, 2,798, 2,308 | 1,529, 1,744, 1,945 |
| | | from the site's hearing of the acceptance to the client's, on a busy machine | 1,870 to 2,170 | 110 to 250 |
| Less work at the asking site | dd88736d | until the call is made, on a busy machine | 206, 276 | 85, 150 |

All the ledger work took 1,112, 1,480 and 1,124 ms before, and 608, 678 and 650 after. Of that, 180 is reading, which a leader does while the entry commits.

**The deposit.** Its first piece now goes ahead of the call. If that is quick, the batch is cut again into large pieces, which wastes 128 KiB of quota once in a process. A long piece that completes no event is answered without the keepers.
No client's answer rests on that reply, and the reply to the last piece still waits for them.

**Two changes show no gain.** One writes the version ahead of attestations for 16,384 patients or more, so that those join the fence and the purges need no copies of their own (623affd4).
The other lets a keeper's measured speed outlast short pages for 3 s (4a7245f4). We switched each off in the storm below, with 4M records:

| | complete, in ms |
|---|---|
| both on | 2,952, 2,698, 2,501 |
| the version with its attestations | 2,593, 2,512, 2,542 |
| the speed forgotten | 2,552, 2,709, 2,619 |

On one machine the attestations come after the fence, so the first rule hardly applies. It is meant for holders that have their own disks, and that was not measured. Both can be removed if that shows nothing either.

## The whole storm

    tamsin-lab bench --hubs 3 --rate 1000 --network regional --hub-mbit 1000 --records 8M --storm 50000 --scenarios storm

| ms | 0718e156 | with these changes |
|---|---|---|
| complete | 3,436, 3,896, 3,350 | 2,880, 3,149, 3,557 |
| the slowest load | 2,822, 2,742, 2,558 | 2,412, 2,502, 3,001 |

The later build also had other work of that day, such as the hubs' carrying of bases. The machine's cores waited for the host's for 14 to 63 s in each turn. [A calmer series](../measurements/erasures-at-0-2-0.md) has 3.0 to 3.1 s.

**Our wrong guess was that the leader's thread was the whole limit.** On one machine the holders were hidden behind it. A storm now goes like this:

| s | step |
|---|---|
| 0.1 | The site makes its call. |
| 0.4 | The leader has it, and has built the entry. |
| 0.8 | The entry is written and applied, and the holders have their orders. |
| 1.9 to 2.2 | The last holder has subtracted. The 40 sites need 16 core-seconds for that, and share 32 virtual cores. |
| 2.0 to 2.5 | The last has overwritten its records. They make 65,000 scattered writes on one disk. |
| 2.4 to 2.9 | The last large entry of attestations is applied. |
| 2.9 to 3.2 | The keepers have the copies of the fences and completions, and the client hears. |

So over a second of this benchmark belongs to hospitals that share a machine. With 400 hospitals on 36 machines, 60M identifiers and 4M requests, the storm took 4.4 and 5.9 s, against 5.0 to 8.7 s before. Those runs do not tell these changes from the hubs' carrying of bases.

## What failed

- Sealing side by side first broke the test that keeps a new leader from going through its history at once. So only what has changed during a leader's own term is sealed that way. What it inherits may have to come from the disk, and is still sealed one stretch at a time.
- The test of a fence that its completion overtakes went on passing with its fix removed, because one step now seals all of its 50,000 fences. It has gained a case of 115,000, which fails without the fix.

## What is left

1. The keepers get 0.85 MB for the requests, and as much again for the fences and for the completions. The last two take 0.3 to 0.5 s at the very end. Only [copies that name a list](a-list-in-one-call.md#what-is-left) would remove them.
2. Applying the requests takes 0.2 s here, and up to 0.75 s at 60M identifiers. The profile is flat: B-trees, the allocator and cache misses.
3. At 400 hospitals the deposit's last piece was written 2 to 4 s after it had reached the leader, and the 202 waited for it. The likely cause is that an entry answers only 64 questions about the trail, every site asks them after a storm, and all calls wait in one line.
   With 100 scripted sites, an erasure and a deposit did miss their entry in that way. Taking those first when over 64 sites have calls cured it there. That came too late for this release, and was not tried at size.
4. The lookup that follows a list sends its 0.8 MB again.
5. A load waits for a head at the keepers, behind their long pages, and probably for its own site's purge. We did not measure the two apart.
