# How is a restoration ordered against a withdrawal that it has not seen?

**The problem.** Positions come from the hub's clock, and two histories of the ledger can give them in the wrong order. [Remarks](../bugs/clock_orders_two_histories.md) already say which retractions a restoration has seen, and which restorations a retraction has seen.
But they were written only *in doubt*, after a cold start with a hospital unheard. That left two gaps. Release 9c4fe45 wrote none, so its confirmed restoration fell to an older withdrawal with no draft, as a script showed.
And a hub that is resumed with its memory is in no doubt, while its clock is typically behind the lost entries. By our reading of the code, a lost restoration of which nobody was told could then overrule a confirmed withdrawal. Its test was written with the fix.

| option | result |
|---|---|
| Replace the remarks by a version vector on each word. | Words are stored, so both sets of rules would stay. Not built. |
| Write the remarks always. | Built first. It needs a cap for a feed that repeats one call every night, and four existing tests failed. One of them counted four times as many copies at a keeper. A restoration lost to an older withdrawal from a ledger that had heard everybody, although that order is known. |
| **Write them unless every hospital has been heard since the newest session began.** | Chosen. No session outlasts a resumption, so then nobody can have a lost entry, and the positions are exact. A healthy federation pays nothing. |

So a withdrawn link returns for sure only by a restoration that has seen that withdrawal, or that is known to be later. Otherwise it is a draft.

**Release 9c4fe45.** Treating all its restorations as unopposed was refused last time, since each link that was rightly withdrawn later would return as a draft in every recovery.
That is only so if the mark is made in advance. It is now made at the moment when a retraction *returns* to a ledger that itself holds such a restoration, still standing. A ledger that is lost whole makes no such mark, and a new retraction names the restorations that it ends.
What remains is a draft where a backup from under 9c4fe45 lacks a withdrawal that an earlier release rightly made later. Those two pasts leave the same words, and the draft is safe in both.

## A draft's deadline

Once a hub's clock has been fast, positions stay ahead and date nothing. Only the ledger's own entries said when a link was made, so after a recovery its draft counted from the erasure.
The keepers now get that time with each link to an erased id, as a remark, and only while positions are ahead. We chose the keepers' pages over the leader's entry, because every way of making a draft then gets it without knowing.
A draft from the fast run itself has no true time anywhere.

## A merge that was undone

We looked for a relative: a merge by record number that is undone after a backup, and returns when every node is restored. The undoing is a later remark on the same pair, and the keepers save it before the reply.
So it needs no rule of its own once a restore keeps their copies. `tests/test_undone_merges.py` shows that, also when the hospital that undid it has lost its own.
