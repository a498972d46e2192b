# An outside test of lists

Somebody who wrote none of it tested commit 3476ac74 on real processes, against [what a list must say](../decisions/a-list-says-whom-it-found.md) and [the holder that stored nothing](../decisions/a-holder-that-stored-nothing.md).

## What was found

| find | fate |
|---|---|
| If hospitals approved a patient's drafts in turn, each named the previous approver's hospital as the requester. The hospital that had taken the request lost its own case reference in this way. | Fixed. An approval now looks at all the erased identifiers of the person, and not only at the one next to the draft. |
| A list of 50,600 ids with 600 of a hospital's 1,000 patients, 300 in each part, got no warning from `tamsin erase --dry-run`, and `is_large` was false in Python. The share itself was shown. A registry's list was never affected. | Fixed. The parts' sum is judged by the same rule. |
| A list with lost zeros that needed a second person was never called unmatched, unless its approver ran `drafts show`. `drafts approve` printed `complete` for each id. | It now warns of those that nobody held, if they are complete at once. It still exits with 0, since a registry's draft of a few unknown ids is ordinary. |
| A site that restarts before it attests counts as a holder of a patient whom it never stored. | [Fixed](../decisions/where-nothing-stored-is-kept.md). After a reboot it is a [limit](../../docs/limits.md#a-site-reboots-during-a-patients-first-load), since only then do two pasts leave the same bytes. |
| A ledger that loses that attestation gives an addendum. | [Fixed](../decisions/where-nothing-stored-is-kept.md). A receipt keeps the claim. |

The test of each fix failed on 3476ac74. The last two were known from the journal, and now have scripts, each of which passes with `control`. None of the five was tried on 58204880.

## What held

- Lists with lost zeros were trouble, with that cause, through `tamsin erase`, `tamsin registry` and the console's review. Python's `erase` warned at every stage of waiting, and so did the console's draft. The commands said so with the holding hospital down too.
- A list of 100,950 ids with 950 of 1,000 patients erased nobody, though its site was killed after two of its three parts, and each of three hubs during the next try. All 26 erasures that another hospital had accepted meanwhile were kept. That is a light load.
- Chains of drafts at one hospital kept their case and requester, also when several cases were approved in one call.
- Batches of 2,100 old stays waited through a change of the limit and a restart. Approving one erased only its 50, and cancelling another said that the limit was suspended.
- Of 147 variants of a list, a plain file and a table of stays, none was misread. Titles, unknown columns and empty files were refused with the cause.

One edge is as documented, and may surprise. If 500 or fewer of a doubted draft's patients are still on the next list, that list's new patients are erased at once. Here 40 were.

**Not tried:** a leader's death during a *reviewed* list of several parts, and lists after a recovery. The first runs of two scripts failed in their own set-up, and were mended.
