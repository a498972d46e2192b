# The list of identifiers is the hub's word

**The problem.** A link that a recovery brings back can add to a person whose erasure was accepted. The ledger then has two lists, and
a cheating hub could certify the earlier and shorter. We had recorded this as a gap of recoveries. It is wider: the same hub could have
written the short list in the first place. A certificate is worth more than the hub's word only where a *site* signed what it knew for
itself, such as its roster or its purge. Sites cosign that the ledger only grows, and do not judge its entries.

None of these was built; each was judged on paper.

| option | why not |
|---|---|
| A completion fact in the ledger that names the list, which the certificate must prove | The erasure can be complete, rightly, before the link comes back and opens it again. Both completions are then in the ledger, and the hub shows the first. Inclusion cannot prove that there is no later fact. |
| A Merkle map from identifier to latest list, with its root in each header | That proves which is latest, but the hub computes the root and no site can check it, so the hub leaves the map as it was. |
| Refuse a list from an earlier epoch than the head's | A left-out site can return in the same epoch. And every honest certificate from before a recovery would fail. |
| Each site commits to the links that it has receipts for, and signs that with its roster | This would work, while one site that knows the link is up. But sites would have to keep the graph, with its withdrawals, where they now keep only receipts; a certificate would need a second proof for each site and identifier; and to show that a late link need not be followed it would name a pseudonym that may be a stranger's. |

**What we did.** `verify` now lists the hub's following of links among the things taken on trust, and after any recovery also of
those that came back. An identifier that was left out cannot get a certificate of its own while a hospital that is up has it on its
roster and has not purged it. So whoever knows the other identifiers can check without the hub's word.
