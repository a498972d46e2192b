# What did a second reading of addenda find?

Somebody who had not seen [the design](../decisions/a-completion-never-changes.md) read its code and tried to refute its documents, with real processes where that was possible.

## What broke

| what went wrong | cause | what was done |
|---|---|---|
| The hub crashed on a status, if a found backup had a patient whom that hospital had erased before the ledger was lost. | The old receipt counted as covering the holder, so no addendum opened, and an invariant failed. | A holder that attests after this ledger's completion is always late. |
| A complete erasure lost its `purged_at` while a halted ledger had yet to follow a link that had come back (seed 100010161). | The status hid that time whenever the person might still grow. | It does so only for an open erasure. |
| A complete addendum opened again (seed 100010765). | After a clock had gone back, two histories gave different addenda the same time, and the lost one joined the other. | Such a time now depends on the epoch. Moving the lost one by a millisecond was tried first, and made it merge with the next lost one. Two histories of one epoch can still collide. |
| After any recovery, a hub could call an addendum complete without the holder's signature, and the certificate verified, though its own roster listed the patient. | The exception for signatures that were lost did not look at the roster. | A listed holder needs its signature, or an addendum that is open. |
| A `not_found` had no certificate if it was linked to a patient who had both a timely and a late holder. | The proof demanded that the timely holder be clean through a fence that followed its work. | Only a holder that turned up for that identifier must be. |
| A link between a `not_found` and an erased patient gave no addendum, so the certificate said that no record was erased. | Such a link causes no request, and only requests amended. | The link amends too. |
| Asking for an id that had gone with a linked one added a request of the first hospital to a closed period. | The ledger marks the id as asked for, and keeps the first time and site. | It is only a `repeat`. Ids that one list names together still count each. |
| A request that got 503 was credited with the erasure that the same token caused later under another case. | The ledger knows the asker, but not which of their requests it took. | The trail notes `request_unconfirmed`. |
| The alert missed an addendum that opened and ended between two scrapes. In these runs each ended within ten seconds. | It read a gauge of the open ones. | `TamsinAddendumAdded` reads a counter. |

Most lie between addenda and a second feature, a link or an earlier recovery, which the first tests had tried only apart.

## Choices and wrong guesses

- Times alone could pick the request that caused an erasure: the asker's last one before the acceptance. But a hub's clock that runs ahead would then let a repeat take the credit.
  So a request is passed over only if it was also turned down. One whose site crashed before it answered leaves no such event, and still gets the credit.
- At first a link amended during a halt too. Simulator seed 10018690 then changed a complete addendum: the link came back before the receipts of its addenda, and opened them anew.
- The alert compares with the highest earlier count. `increase` would take a recovery's count from zero for new addenda.

## The judges

The judges of promises 8 and 45 and chaos's judge of outcomes took any addendum for `erased`, or for a named holder. A hub that completed early without a known holder, and added that holder later, would have passed those.
They now accept that only after a lost ledger or a late link. Chaos's judge of certificates still counts any addendum's hospital as named, and relies on `never-early` for the rest.

## What held

Five erasures were watched through a found backup and then a second loss: an emptied ledger, one rolled back, one emptied together with the holder, and one upgraded from 6881317d with reopened erasures.
No state, outcome, time, addendum or line of the export changed, and every certificate verified. A certificate fetched after a recovery has the new steps' times, as documented.
`unsure_sites` named the hospital in five further ways of losing a patient, and its backup then gave an addendum. The damaged deposit was only read.

## What stays open

These have [since been fixed](../decisions/which-times-stand.md), as have the addenda that collided and the credit after a crash.

- A hospital that lost its disk together with the ledger under 9c4fe45 is not in `unsure_sites` after the upgrade.
- The reply to a request has no `addenda`, though its status has.
