# A third attack on links

Somebody who had written none of them attacked the fixes for [older withdrawals](../bugs/older_withdrawal_undoes_a_restoration.md), [held-back requests](../bugs/held_back_request_forgets_its_link.md) and [padded spellings](../bugs/padded_spelling_holds_up_an_erasure.md).

## What broke

A request that was not held back still [lost the order of its link](../bugs/held_back_request_forgets_its_link.md) if only a holder's receipt returned. The link became a draft, though the ledger had known the order. That is fixed.

By reading alone: a restoration that an earlier release wrote is not noted as unopposed, so a withdrawal under a clock that was ahead can still return and fell it. Noting it now would make old entries add up differently.
It takes an upgrade while that hospital is away. The changelog says to restore such links again.

## What held

- **Old folders.** 9c4fe45 and 855788f each wrote a federation with links, withdrawals, restorations, a draft, a recovery without one hospital, and more words while one was unheard. This release opened both with the same previews, statuses and drafts.
  No site found its saved head missing, and old and new certificates of the old erasures verified. Later erasures took exactly the linked ids, also after the ledger was emptied and recovered from the old copies.
- **A withdrawal that returns,** with real processes and a hub whose clock had been two hours ahead. The restored link was followed. After a restart of the hub in between it was a draft, which a feed could not approve.
- **A padded id** was erased with the site's quota for loads spent.
- **Strangers.** None was erased in 12,500 runs of the simulator with nothing but crashes, swapped disks, rollbacks and wrong clocks. In two of those a linked id lagged behind its person, and both pass since the fix.

## The model's new allowances

| the allowance | verdict |
|---|---|
| A restoration from a time of doubt may be a draft against a later withdrawal that had not seen it | Sound. No erasure crosses the draft, and the ledger cannot tell that past from one in which the restoration is later. A withdrawal since the last cold start must still fell it. |
| A row whose link may be a draft may be skipped as withdrawn | Sound. The sender is told, and every word on the pair must be such a draft. |
| A remark may take back `fenced` | Needed, but too wide. While the link is a draft the status names it, so `fenced` is true of the ids that it counts. Once its order returns, `whole-person` demands the other id, and `fenced` would be false until that is fenced too. `forward` excepts a lost ledger, and the guarantees now name this case. But the model took any remark on a word from before the last cold start for one that had returned, even if nothing was ever lost, and excused every list of the pair. It now needs a remark that a lost history wrote, and excuses only the list that this names. The system needed no change for that. |

## The changed tests

The four expected failures became plain tests that demand at least as much. One of them accepted a draft or an erasure, and its successor demands the erasure.
