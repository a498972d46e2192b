# An attack on the sealed copies, and on upgrading

A reader who had not written them went through the copies that members keep, held confirmations, held-back links and paged history, and then upgraded federations that 9c4fe45 had made.

## Copies

**What held,** with real processes. A link, a withdrawal and a request were confirmed, every node was killed at once, the hub was restored from a backup, and one site was emptied.
All three survived: with two hospitals, whichever was emptied; with a keeper that had just been emptied or restored itself; and with three hospitals of which one was frozen.
A keeper with a full disk was only read, and is covered by the protocol's tests as one that saves no page.

By reading, a bystander learns no identifier and no sender. It can count requests and completions as well as links, and a copy's length shows its kind. No wait was found that outlasts the absence of the members that it names.

**What broke:** [two newcomers were each other's witness](../bugs/newcomers_witness_each_other.md), and [damaged copies were not fetched again](../bugs/damaged_copies_stay_lost_after_a_recovery.md). Both are fixed.
[A withdrawal can be missed if both its keepers fail](../bugs/withdrawal_lost_with_both_keepers.md), which has since been fixed.

**Seen by reading, and left.** The cancellation of a link's draft that gets 503 for want of a second member is in the ledger all the same, so a repeat gets 404. A site whose `copies` file has an unreadable block
stops when it is asked to give them back; deleting the file ends that.

## The tests that these fixes changed

| change | verdict |
|---|---|
| The chaos judge lost its excuses for left-out sites, and withdrawals go to any site. | Stricter. |
| The simulator lets an erasure step back from `fenced` when a returning link enlarges it, and no longer excuses a `fenced` whose linked identifier serves. | Looser in one way and stricter in the other, as the documented behaviour changed. The excuse is as narrow as the new rule. |
| The simulator lets the leader erase linked identifiers in the name of a removed taker. | Sound: the oracle of persons still judges each of them. |
| Tests of who gets which receipt now count sealed copies too. | A little looser, since none showed any more that the sender of a withdrawal gets its own copy at once. `a_withdrawal_is_confirmed_only_once_*` now does. |
| The test that a bystander gets no link was replaced by one that searches all it is sent. | Stricter. |
| `a_recovery_keeps_the_order_of_links_and_requests` stops two sites first, and a test of drafts matches replies by call. | As strict. |
| A hub no longer exempts the receipts ahead of a welcome from its bound. | Right, since there are none. |

## Upgrading from 9c4fe45

The old program made federations of three hospitals, with one hub and with three. They had records, links, a withdrawal, a late link's draft, a list's draft, and complete and open erasures.
Each was upgraded all at once, and one node at a time with requests in between. Another had a switch of model, a recovery, a newcomer, a removal and a candidate, and a last one a Python learner.

Nothing was lost and no answer was wrong. Complete erasures kept their statuses, open ones completed, the old drafts could be approved, the withdrawn link was not followed, and audits passed.
Old certificates verified, and old versions could be traced. A ledger that was lost after the upgrade came back whole.

The runbook was wrong: one node at a time stops predictions, the first new hub of three does not become ready, and the old binary cannot be put back. [It now says what happens.](../../CHANGELOG.md#6881317d)
The old program's refusals are safe but badly worded, which cannot be changed now. Started on upgraded folders, it changed no file of a site or a lone hub. One of three hubs changed its archive and etcd's files, and the new program ran on them again.

`earlier_release` in `crates/protocol/tests/leader` replays entries and checks receipts that the old program stored, and `wire` in `crates/node/tests` has a peer of another format refused.
