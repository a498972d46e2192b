# Whose is a number that two charts claim?

## The problem

Two bugs looked unrelated.

- He had her national number by mistake. His erasure took the number along, and her later records under it were suppressed. [An attack](attack-on-who-is-one-person.md) found that.
- In seeds 70011 and 70012 of [the check of promises](checking-the-promises.md), five charts with a contested number were neither erased nor in a draft. The only draft listed the number.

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
A pair that only a hub has made now joins nobody into one person until an officer approves it. The first fix left out that exception, and [lost an addendum](attack-on-contested-numbers.md).
A chart that arrives after the erasure, one whose link to the erased chart was withdrawn, and the carriers of a placeholder get no draft of their own while the number's waits. The preview of such a chart still counts the erased chart among its identifiers.

## What no design can tell

He is erased while his is the only chart with the number. In one past it is his, and records that come under it must be suppressed. In the other it is hers, and they must be stored. The federation has been sent the same bytes in both.
Asking about every number would put a draft on every erasure. The same holds if two hospitals agree on the mistake, which looks exactly like a true match and one stranger's typing error.

Her chart may come later, but that shows only that one of the two charts is wrong. An officer could say which, but could act on it only if an erasure could be undone.
