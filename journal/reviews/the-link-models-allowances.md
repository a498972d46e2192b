# Are the link model's allowances honest?

Somebody who had written none of them read the changes to the simulator's model and to the judge of the promises, and set them against [the guarantees](../../docs/guarantees.md) and the model of 9c4fe45.

| the allowance | verdict |
|---|---|
| A clock may misorder a plain link and a restoration | Sound. The old model kept one word for a pair, and had no such case. It needs a rollback and a clock or epoch that went back. The old model also let a clock excuse an erasure, and this one never does. |
| A clock may let a withdrawal overrule a later restoration | As at 9c4fe45, and too wide: it hid [a bug](../bugs/older_withdrawal_undoes_a_restoration.md). It is gone for a restoration from a time of doubt, which must now stand, at least as a draft. |
| An erasure may step back for a link that is revived, or returns with its withdrawal | Sound. It only takes back `fenced`, which is the safe side. The old model allowed that for any link that the ledger's own positions put first. This one needs a word that has truly returned. |
| A link that was made in doubt may be a draft | New, and the price of erasing no stranger: the old model was not wrong, but let a clock decide. It was too wide, and hid [a bug](../bugs/held_back_request_forgets_its_link.md). It now needs a rollback between the link and the request. |
| A contested link may be a draft | New, for the same reason. It counted withdrawals that the ledger was never told, and no longer does. It also hid [the second case of the first bug](../bugs/older_withdrawal_undoes_a_restoration.md), and no longer covers a restoration since the last cold start. |
| A link that an erasure has yet to cross needs no draft | Sound. It needs the true order, no review, the state `accepted` and a refusal of the other end. The erasure cannot be fenced without that end. |
| The judge counts a holder only once it was sent the patient | Sound, by reading. A site cannot hold up an erasure for records that it got later. |
| The judge's other changes, and the plant for promise 33 | Stricter, by reading: sites with failing reads, purged patients and lost versions are judged where they were not. The plant now picks a site that truly lost its disk. |

The model asks the ledger itself whether it is in doubt. A ledger that stayed in doubt for no reason would so widen both allowances for drafts unnoticed.

**The drafts that remain.** Of [the three cases](second-attack-on-links.md) in which a confirmed link is still a draft, the first two [have no fix](limits-without-a-fix.md#only-a-clock-could-order-a-link).
The third has none if the hubs restart between the restoration and the withdrawal's return, and was otherwise [a bug](../bugs/older_withdrawal_undoes_a_restoration.md).
That fix added an allowance after this reading: a restoration from a time of doubt may be a draft against a later withdrawal that had not seen it, and a row whose link may be a draft may be skipped as withdrawn.
[Another reader](third-attack-on-links.md) judged those, and narrowed a third.

**The latest fixes.** That for padded ids [erased past a review](../bugs/padded_spelling_escapes_its_review.md), and beside it [one withdrawn spelling hid the others](../bugs/withdrawn_spelling_hides_the_others.md). Both are fixed.
By reading alone, these held: the quota and the shared tries of deposits, the runs that every site reads, also when it is removed, the wrong FHIR links, and the wait for a hospital whose removal returns.
