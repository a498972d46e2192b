# Which seeds failed before release 0.2.0?

Every change of a rule or a message deals the simulator's seeds anew, so a seed can fail after a change that has nothing to do with the fault that it shows.
We therefore ran the whole suite after each such change. It takes about 75 minutes of processor time in a debug build. No seed was dropped or moved.

| rules | what ran | result |
|---|---|---|
| 0718e156, with [the round of bases](../decisions/the-round-of-bases.md) and the rules for nodes that are half alive | The whole suite | All 26 tests passed. |
| 817a7c24, which adds the handover of a replay | All but the last few tests, which we stopped for the fix | Seeds 200000116 and 200000653 failed. |
| 15efc43d, with the fix below and a storm's sorted batches | The whole suite | All 27 tests passed. |
| 15efc43d | 1,000 new seeds, from 200,001,000 | All passed. |
| 7f6deedc | 14,500 new seeds: 4,000 each from 20,000 and 30,000, 2,000 from 200,002,000, 1,500 each from 700,011,000 and 10,000,030,000, 1,000 from 500,011,000, and 500 from 100,011,000 | All passed. |

None of these seeds found [the removed hospital that gets no session](../bugs/restored_removed_hospital_never_rejoins.md), which the promise check did.

## Seeds 200000116 and 200000653: a number without records waited in a draft

**The product was wrong.** Somebody erased a shared number, and a chart with records carried it. The leader noted on that pair that "the other end is enrolled", so that the chart's [draft outlasts its roster](../decisions/a-draft-outlasts-its-roster.md).
The ledger was then rolled back. The remark returned, and the request for the number did not, or not yet. Then the chart was erased. Now the number was the other end, so it counted as enrolled and got a draft, although nothing lay under it.
Nobody was erased wrongly. But an officer was asked to decide on a number that may be a stranger's, which rule 3 is there to prevent.

| option | verdict |
|---|---|
| Drop the remark when its erased end is not erased in this ledger | The request may return later, and a pair must not depend on the order in which things return. |
| Let the oracle allow such a draft | That would hide a needless draft. |
| **The remark names its end** | Built, as `Remark::EnrolledEnd`. A stored remark of the old kind keeps its effect. |

**The test for it found a second fault.** Its first version passed without the fix, because the lost history had no such remark at all. The leader skipped the remark while no pair had ever waited, and judged that by the state before the entry.
So the very first draft of a ledger, if a chart that came after its erasure caused it, still rested on a roster alone. The shortcut now applies only to enrolments. Both faults have tests in `hub-rules/tests/leader/idle_numbers.rs`, and we saw each fail without its fix.
