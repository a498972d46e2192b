# Whose is a number that two charts claim?

## The problem

Two bugs looked unrelated.

- He had her national number by mistake. His erasure took the number along, and her later records under it were suppressed. [An attack](../reviews/attack-on-who-is-one-person.md) found that.
- In seeds 70011 and 70012 of [the check of promises](../reviews/checking-the-promises.md), five charts with a contested number were neither erased nor in a draft. The only draft listed the number.

The second was put down to recovery, which was a wrong guess. It needs no fault, and a test shows it with one record under the number. A recovery only makes every number count as possibly held.

Both have one cause. A draft is a pair with exactly one erased end, and two charts are joined only through their number. So the number had to be erased to show its other carriers, and sparing it hid them.

## The options

These were argued, and only the last was built.

| option | why not, or why |
|---|---|
| Lift the number's erasure once an officer says that it was a stranger's | Receipts, copies and certificates all rest on an erasure being final. An old copy would bring it back. |
| List the carriers in the number's draft | One approval would erase the true match and the stranger together. The usual answer is that the number is hers and the other chart is not. |
| Spare every contested number | An erasure crosses to a true match through the number, so one typing error would turn all her charts into drafts. |
| **Spare a contested number that no other hospital confirms, and pair the erased chart with each other carrier** | Each question has its own draft. The pairs are ordinary late links, so they are copied, recovered and set aside as any others are. |

The pairs alone mend the second bug, where one draft becomes three. Sparing the number alone would mend the first, and spread the second to every typing error.
The price is one more draft for each contested number. Records that come under it meanwhile are kept out of the model. The time of an erasure was not measured again.

Two details came from asking what an officer would do next.

- Approving the number would have made a second draft for each carrier, even for one that was cancelled already. So that approval parts those charts from the number.
- Cancelling the number's draft would have left the other chart as its only carrier, and a request by that number would then have erased it unasked. An officer may cancel what is merely unsure, so the erased chart goes on contesting the number.

The pairs being ordinary late links was also a bug, which the check of promises found within the hour. If the drafted chart's own erasure was then asked for, its certificate named the erased stranger's hospital as a holder.
A pair that only a hub has made now joins nobody into one person until an officer approves it. The first fix left out that exception, and [lost an addendum](../reviews/attack-on-contested-numbers.md).

## A question is not a link

Three kinds of carrier still had no draft while the number's waited, which broke promise 67. An officer who cancelled the number's draft never saw them.

| carrier | why it had none | now |
|---|---|---|
| It came after the erasure. | Only an erasure made pairs. | A chart that gains a number makes them too, whether it is the erased one or the other. So does a request that was lost or held back, when its person is written down. |
| Its link to the erased chart was withdrawn. | A link cannot stand on a withdrawn pair, and a restoration would let other lists stand again. | The hub's question is a word of its own, `Questioned`, which neither yields to a withdrawal nor overrules it. |
| Over 64 charts have the number. | We feared the number of drafts. | Each gets one. |

Storing a question as a late link had needed an exception wherever links were read, and two were missing. A drafted chart's preview counted the erased stranger. And if both were erased,
the stranger's records made the outcome `erased` for a chart that nobody had held. A question now joins its ends only once it is approved, as a carried number does only once it is crossed. Previews and outcomes count what is joined.

Two of the simulator's 1,000 seeds with charts failed on the first version. In 200000204, a held-back request's question hung on a chart that it had yet to erase, and so showed no draft. The trace also showed that such a question was not marked as late.
In 200000163 the model was wrong. It let a contested number wait while a recovery had left a hospital out, but not while a hospital's roster was in doubt again, though that one may just as well hold records under the number.

We also considered deriving the drafts from the numbers, and writing nothing until an officer decides. That cannot overlook a carrier, but a draft's id, its place at a site and its receipts all hang on a written word.

Placeholders are the price. The ledger keeps 65 carriers for each hospital, so the first erasure of one can make 26,000 drafts among 400 hospitals, and sets those charts aside. By our estimate that is 3 MB of ledger; we did not measure it.
A storm would repeat that for every carrier that it erased, and use up a site's quota. So a chart that already waits because of a placeholder is asked about again only if both charts state a date of birth and do not contradict each other.
Drafting only such matches from the start would be kinder to officers, but would weaken the promise.

## What no design can tell

He is erased while his is the only chart with the number. In one past it is his, and records that come under it must be suppressed. In the other it is hers, and they must be stored. The federation has been sent the same bytes in both.
Asking about every number would put a draft on every erasure. The same holds if two hospitals agree on the mistake, which looks exactly like a true match and one stranger's typing error.

Her chart may come later, but that shows only that one of the two charts is wrong. An officer could say which, but could act on it only if an erasure could be undone.
