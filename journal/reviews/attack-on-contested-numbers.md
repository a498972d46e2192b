# An attack on contested numbers, rival copies and eras

A reader who had not seen the authors' reasons attacked the changes since d40d6cfb to identity, storage and the keepers, on real processes.
All that broke was about charts. Below, the patient's national number is also on a stranger's chart, at another hospital, by mistake.

## What broke

| what happened | at d40d6cfb | the fix |
|---|---|---|
| The patient had a second chart at her hospital, with no sex or date of birth. Erasing it erased the stranger, even after his draft was cancelled. A late link, a late merge, an approval and a plain request all did so. | held | A chart that contradicts another carrier is crossed to only if the person's charts contradict that carrier too. Before, being at the same hospital was enough to make her first chart count as somebody else's. |
| Approving the draft of such a chart erased a stranger who shared its second number. | broken | A drafted chart without a date of birth is judged with the erased person's traits, as a late one already was. |
| A link between two carriers had once been withdrawn, perhaps by a third hospital's feed. The second chart got no draft, and approving the number parted it unseen. The erasure was `complete`, with no drafts, and she was still held. | held | Only a pair that waits, or that an officer has cancelled, counts as having been a draft. |
| An erasure said `not_found`, and an officer then approved the draft of a chart that had records. No addendum named that hospital. | broken | The approval leaves a remark on the pair, which makes its ends one person, as a link would. |

**The common cause** is that code read a meaning into a pair's mere presence or absence. While a contested number was erased, cancelling a draft cut the stranger's pair with it, and that hid the first fault.
Once the number was spared, a pair of two charts could be a link, a withdrawal, a question or an approved question. The fix that kept a question from joining two people also kept an approved one from doing so,
which brought the fourth fault to drafts between two charts.

We considered judging approvals more strictly than requests. But a draft's preview and the charts that are set aside come from the same search, and a plain request had the fault too.
The price of the first two fixes is a draft, in place of an erasure, for a true match of a chart that states too little.

**What is left.** A chart whose link was withdrawn is set aside at once, but has a draft of its own only after the number is approved. Drafting it sooner would need a word that overrules the withdrawal, and other lists would stand again through that word.
A [word of its own](../decisions/whose-number-is-it.md#a-question-is-not-a-link) has since mended that.

## What held

- Folders of 6881317d, with one hub and with three, kept their model's version and bits, their statuses and their certificates. So they did after a storm of 12,000, a restart and a lost ledger, and the earlier release refused them.
- Folders of 9c4fe45 did the same, except that the model changes at the upgrade. It changes on an upgrade to 6881317d too. The new model equals a twin's that was trained from nothing.
- Random histories of backups and mirrors, and the earlier readers' cases for rival copies, addenda and tokens that we ran again.
- A holder that turned up between the purge and the completion, followed by a lost ledger.
- A storm that was acknowledged just before the ledger and three keepers' disks were lost.
- In 48 rounds of erasures among kills, no checkpoint outlived `purged_at`, and the twin agreed. A kill does not test syncs, which we only read. Retractions were only read too.

## The changed fault tests

| change | verdict |
|---|---|
| The test of a returning request's deadline was inverted. | Right for a request that nobody was told of. But it left no test in its place for an acknowledged open request, so `tests/test_addenda.py` now has one. The product passed. |
| The simulator lets `purged_at` stand beside an unknown roster or an open addendum. | As strict, for the reworded promises 7 and 62. A new purge is still forbidden while a roster is unknown, and a purge that changes is now caught. |
| Its oracle excuses a holder with a complete addendum. | As strict, since that holder must have attested in some history. |
| Its persons follow a restated request, and its keepers judge a load when it is allowed. | As strict, and stricter. |
| Its charts may wait once an officer has parted two of one person's. | Looser, as the product's rule requires. Each such chart must still be in a draft. |
| The tests of charts expect more drafts, and those of copies expect accounts. | As strict. The erased charts are the same. |
| `tests/test_restored_copies.py` | Stricter. |

The simulator could not find the first two faults: each of its people has one chart at a hospital, and every chart states a year of birth.
