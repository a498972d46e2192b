# An attack on the fixes to links, lists and their order

A reader who had not written these fixes read them, and ran scripted leaders and real processes against them.

## What broke

- [A nightly restoration took another list's link away](../bugs/nightly_restore_drops_anothers_link.md). It is fixed.
- [A pair from an earlier release survives its lists](../bugs/old_pair_survives_its_lists.md). It has since been fixed.
- [The clock orders two histories](../bugs/clock_orders_two_histories.md) was known. It was narrowed, and has since been fixed.

## What held

- **A folder of 9c4fe45,** with real processes. Its drafts keep their ids and can be approved and cancelled. Its withdrawn and cancelled links stay so, and a restored one is followed.
- **A list that is restored and cancelled in turn,** 200 times, does not fill its pair.
- **A list's hash of four bytes,** by reading. It is compared only among the lists of one identifier, and is made of keyed pseudonyms, so a client cannot search for a collision.
- **A pair with 96 words,** by reading. It can still be withdrawn, and each of its lists cancelled.

## Seen by reading, and left

- A list in doubt of which only some patients are erased can be cancelled. Other requests may have erased those, and the ledger does not say that this list did.
- The cancellation of a link's draft gets 503 until a second member has saved it. A repeat gets 404, because the draft is gone. Neither confirms it, and the copy is made once a member is back. [It is fixed.](../bugs/repeated_cancellation_is_not_found.md)

## The checks that changed

| check | verdict |
|---|---|
| The simulator's model of links | It is as strict, and judges every word of a pair where it judged one. Its rule now resembles the ledger's, so the two could share a mistake. It has no limit on repeats, and so could not see the first bug above. |
| The comparison of `purged_at` in chaos | It is stricter. Every reply that it compared before is still compared, and now those after a recovery are too. Two runs with 16 losses of the ledger between them (seeds 8101 and 8102; 4 hospitals, 3 hubs, linked ids) raised no alarm. |
| `a_loss_puts_earlier_lists_in_doubt_whatever_the_clock_showed` | It fails when the lists are chosen by their times again. |
| Six planted bugs that were moved | Each plants the same mistake as before. All six were planted and caught in the expected words, five of them within the first 2,500 seeds of their test. |
