# An outside test of who is one person

The program of commit c65f26b8 was tested against [the three rules](../../docs/identifiers.md#whom-an-erasure-reaches), on real processes and by a tester who had not written it.

## What was tried

**Random worlds.** Each had six charts at three hospitals and three national numbers, and took about 20 steps: charts, merges, loads, links by an officer or a `load` token, withdrawals, erasures, approvals and cancellations.
Twelve worlds ran at once in one federation. After each step, an oracle written from the manual checked who was erased and who was in a named draft. Each site's count of patients set aside was checked too. Every run lost its whole ledger once.

| worlds | kind | flagged |
|---|---|---|
| 60 | local ids | 3. In each the chart did wait, but in a draft of another erasure or behind its number's draft. The oracle now allows both. |
| 80 | shared ids | 3, all the first fault below. None after its fix. |
| 80 | begun under 58204880 | 30, mostly because a draft is now narrower, or because a recovery lets an empty number go idle. The oracle then stopped comparing those. At least three showed the second fault. Two were flagged after its fix, and are explained below. |
| 80 | record numbers, and a hub killed three times | 1. A record number without records was left idle, since only a feed's link joined its two charts. |

No stranger was erased, and every erasure took exactly what its preview or draft had shown.

**A request of 781 lists of 64 ids** met two withdrawals and an erasure in its middle. One run then lost the ledger, and another killed each of three hubs in turn. The rows that were sampled stood whole, and the withdrawn row stayed withdrawn.
After the three kills a preview took 85 s, on an overloaded machine.

**A table of 50 plain pasts** gave one number to two charts in each of five ways, before or after the erasure. It was read under 58204880, after the upgrade, and after a recovery.

## Two faults, both fixed

**A patient whom two hospitals hold under one shared id stayed in the model, with no draft.** A feed's link made a chart a carrier only if *every* holder's feed had sent it. So the erasure of another chart with that number was `complete`, and named nothing.
The condition had two jobs: telling the chart from the number, and limiting whom a feed speaks for. Another check already does the second. Now the chart is the end that the feed's hospital holds, or else the only end that anybody holds.
Such a carrier is never erased unseen, so the number's other carriers now wait in drafts with it. The tests are in `crates/protocol/tests/leader/idle_numbers.rs`.

**The upgrade put a waiting chart back into the model, and completed its erasure.** Release 58204880 kept a chart that a feed had linked to a number in that number's draft. A draft now crosses no number, and nothing gave that chart its own.
Each leader now goes once through the drafts from before the upgrade, and asks the missing questions. Until then the erasure stays open.
Asking them in the entry that takes the lead would have saved that wait, but the ledger is not yet trusted then, and the entry would have no bound. `tests/test_earlier_feed_links.py` failed before the fix.

Of the leader's 622 tests, `late_links_to_large_persons_do_not_make_one_entry_too_large` failed on the first build of these fixes. It has no chart, feed or earlier draft, and that build lacked "Wait for drafts beyond a draft, and judge no numbers where there are none".

## Left as it is

If an erased chart was sent again with another date of birth, 58204880 took its id for reused, and stored its new numbers as former ones. After the upgrade, a later chart with such a number gets no draft of its own.
That chart shares nothing with the patient as she was erased. These were the two flagged worlds.
