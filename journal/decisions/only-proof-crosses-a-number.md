# Only proof crosses a number

## The problem

Outside tests of 0718e156 found nine ways to erase a stranger with no fault at all, and four to report `complete` while the patient's records stayed.
[The three rules](three-rules-of-identity.md) were sound, but had side doors, and judged by a set of carriers that forgot: a chart stopped counting once it was emptied, linked or erased.
Our own checks could not see that. The simulator's judge applies the three rules to the ledger's words, so it forgot just what the rules forgot.

## First the test

`crates/hub-rules/src/small_histories/` makes up two people, and knows whose each chart is. From every situation it takes every step on the leader's real rules: a chart with the right number, the wrong one or none, a merge, a feed's link, an index's link, a withdrawal, a request, its repeat, an approval and a cancellation.
Eight casts of two to four charts go five or six steps deep, counting the admissions, which makes 560,000 steps. After each it demands that

- nobody is erased who could have been told from the patient, and nobody at all but by a request or an approval;
- every connected chart is erased, cancelled, or out of the model in a draft that the status names;
- no erasure completes while such a chart may be the patient's, and every one completes once none is left;
- a plain request needs no officer, also after a typing error was corrected;
- the preview showed what the request then did, and a repeat reopens nothing.

On the old rules all eight casts failed, with a stranger erased after three steps. It uses no hub, since a `State` can be copied for nothing and a `Hub` cannot. So it has no faults, which stay the simulator's job.

## The rules

1. **Only a request or an approval erases.** The exception for late charts is deleted. A site still approves its own link between two spellings of one id, since it has seen both texts.
2. **Every chart that has or had a number is a witness,** until its hospital gives it another number of that system. Witnesses must be comparable, and not merely free of a known contradiction.
3. **A system that is confirmed, or that another hospital uses, is nobody's own.**
4. **One function finds the drafts** for a request, a preview, a late chart, a recovery and the upgrade. It replaced three.

## What it costs

These are the counts of `tests/test_needs_a_person.py`, whose rates of error are invented. Neither program erased another patient's chart.

| of 2,000 requests, those that need a person | 0718e156 | now |
|---|---|---|
| by national number | 42 | 42 |
| and after the readmissions | 42 | **97** |
| by record number | 49 | 49 |
| and after the readmissions | 102 | 102 |

The 55 more are readmissions at a new hospital, sent with a token that may erase. A `load` token got those drafts before. They can be approved in bulk, and each says that the dates of birth agree.
The test's bound of 3% now applies to the requests as they are made, and no longer to the readmissions.

## Options, and what went wrong

**What is a correction?** A chart that loses a number may have had a typing error, or may be the owner's and have been emptied. The bytes are the same. If every former carrier counted, one corrected error would send all six true charts to an officer. If none did, the old bug would stay.
A new number of the same system tells the two apart well enough. What remains is a number's only carrier, after its owner's number was reissued.

**When is a request a repeat?** The first plan was that nothing ever reopens a cancelled draft. But a number may have been requested for the wrong patient, and its true owner's request must not say `complete` over his chart. So a new case reopens, and the same case does not.
The site's trail alone could not know a repeat at another hospital, so the ledger notes the case, only on a number that leaves a chart. Without a reference, the same name at another hospital counts as new: default tokens share names, and a needless draft is the lesser harm.

**A second draft for a likely match.** The test found that a chart can be cancelled as "not this number's patient" while it belongs to another erased patient who had the same wrong number. We gave such a chart a draft for each (ff536cbe).
Two existing tests showed that an officer then had to cancel one chart twice, and the test found a further case that it missed. It was taken back (7ad77f54). A request that comes after the cancellation does ask anew.

**The upgrade's drafts are derived, and not written by the leader.** Last time the leader mended drafts in later entries, and an erasure could complete in between. Now the entry that names the fourth vocabulary makes them, and the leader's pass is deleted.

**Sharing is declared.** Hubs know a system only by a keyed tag, and cannot tell a URI from `site-1`. Had they taken every use by another hospital for sharing, one copied record number would have disowned a hospital's whole numbering.
We also overlooked that `--system ADDRESS=ADDRESS` confirms a server's own address, which broke merges between two servers of one hospital. A merge that names a chart of that hospital alone therefore still counts.

**The test found two bugs that nobody had reported,** both with [links that come after an erasure](../bugs/late_link_does_not_count_against_a_carrier.md). It also caught a fix of ours: a chart's word between two erased ids revived an approved pair, and kept its erasure open.
Its truth was wrong more often than the rules. It blamed erasures that had completed before the chart came, took a cancelled link for a connection, and had to learn for whose sake a chart was erased when nobody could have known better.

**A feed's link to an erased id** first gave drafts to everybody beyond its other end. That let a `load` token take more strangers out of the model, as two existing tests showed. It leads on only from the feed's own chart.
