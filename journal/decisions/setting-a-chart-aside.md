# What becomes of a chart while its draft waits?

**The problem.** At 6881317d, we erased a person by her national number. The data feed then linked her new record number to it, which made a draft, and loaded her stay.
The model's version changed, so it had learned from her, and the month's totals said that nothing was open. No deadline ran for the draft.

**The choice.** All that approving a draft would erase is *set aside*: kept on disk, and exactly absent from the model.

## What to do with the records

We built only the last of these.

| option | why not, or why |
|---|---|
| Erase them | The link may be a typing error, and a stranger's records cannot be brought back. |
| Suppress new loads | Records that are already stored stay in the model, and a stranger loses every stay that is sent meanwhile. |
| Leave the whole hospital out of the model, as for an erasure that is held back | One draft would cost all of a hospital's shards for up to three days. |
| Keep them, and unlearn them | It costs one subtraction or one replay, and another if the draft is cancelled. |

## Who says which charts

The ledger's state derives the set from the links and the erasures. An event for each chart would have needed receipts, copies and an order of its own in a recovery, and could disagree with the drafts.
As it is, a lost ledger needed no new code. A site saves nothing either, since it trains nothing before its first welcome, and that has the whole set. A restored backup is therefore no special case.

Deriving has one catch. A hub replays old entries under the new rules, and would then fence old erasures later than their certificates say. So the rule begins with one event, `BeginSettingAside`.

The set has more than the link's other end. If that end is a national number, nobody holds it, and the charts are one link further on.

## How the fence waits

A change to the set moves the log index that the holder's slot must be clean through. So the existing rules apply: a silent holder loses its slot, the watermark rises, and a fence follows.
We first meant to count such a hospital as one more tainted slot of the erasure. Reading the verifier ruled that out, because a certificate proves that its version is the *first* with every holder clean.
The erasure therefore keeps its own clearing, and only its fence is delayed. The certificate's format did not change.

## What went wrong

- **Erasing a chart that was set aside would have subtracted it twice,** if the first subtraction was still running. We saw that by reading. The lineages are now told that the store had nothing, so an approval trains no rows once the shard has settled.
  The price is that its certificate lists only the checkpoints that still saw the patient then, which is usually none.
- **The simulator's new check failed 172 of 10,000 seeds at first.** An engine called itself idle between hearing of a chart and the batch that follows. The other failures were the check's own: a link that shares an entry with a fence comes after that fence.
- **We delayed only erasures that had not reached their fence.** Seed 100010925 showed one that had, but was not *called* fenced while two hospitals were left out of a recovery. The delay now goes by what clients are told.
- **We forgot the fault tests' twin,** which still trained on the charts whose drafts those tests never decide. It now lacks them, and so checks the rule under faults and load.

## The deadline, and deciding in bulk

A draft is due 72 hours after it began to wait. That is the later of its link and its erasure, since an index may have sent the link years ago. Nothing happens by itself at the deadline but an alert, because either decision could be wrong.

The bulk routes run the single decision for 128 drafts at a time, so there is one set of rules for second persons and for the audit trail. They fetch the list of drafts once, and not after each decision.
These are single runs of a development build with three sites, on a busy machine:

| | 10 drafts | 5,000 drafts |
|---|---|---|
| From the link's reply until the holder had settled without the charts | 0.2 s | 0.2 s |
| Approve one at a time from Python | 0.4 s | 76 ms each for the first ten |
| Approve in bulk, from Python and from the command line | 0.04 s, 0.05 s | 3.9 s, 4.0 s |
| Cancel in bulk from the command line | 0.07 s | 3.4 s |
