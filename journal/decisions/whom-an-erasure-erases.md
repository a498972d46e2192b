# Whom does an erasure erase?

**The problem.** Readers from outside reproduced nine ways, at 03f0422, to erase a stranger, to get round the second approver, or to read
`complete` for a person who was still held. In one, a draft that said "1 patient" erased 63. The simulator and the chaos runs were green.

The nine had one cause. Authority, limits and the audit trail attached to the id that was typed, and the hub worked out later whom that id
stood for. Links could change in between. Each link also stored a verdict, *active* or *late*, that was true only of the history in which
it was written, and a recovery carried those verdicts into another history.

The options below were judged by what they get wrong. None was timed against another.

## What binds an approval to its identifiers?

| option | verdict |
|---|---|
| The hub refuses a request whose person has changed since the review | A feed that keeps linking could keep a lawful request out for ever. |
| Lock a person's links between the review and the request | A lock needs a holder, a timeout and a recovery, and a late link must still go somewhere. |
| Every request is first resolved by the site, and names all its identifiers | The simplest rule, but it adds a ledger write to every erasure, and a link that a recovery brings back could never be followed. |
| **A request may carry its reviewed identifiers. The hub follows no link beyond them, and any link that is left over is a draft** | Chosen. |

The last needs no new kind of waiting, because a draft was already "a link with one erased end". We only dropped the condition that the link be
late. A request that nobody reviewed, at a site with no limit, still takes one write. An *approval* is stricter: the site compares a fingerprint
first, and shows the new list if it differs, since there an officer is at hand to look again.

## What does a draft stand for?

A draft was an identifier, and stood for all the late links to it. Cancelling one hospital's wrong link therefore withdrew another's right one.
Now a draft is the links of one list, named by their position. Approving sends the link as a condition of the erasure, and cancelling
sends it as a condition of the withdrawal. The hub takes calls in order, so the second finds its condition false.

A link used to erase by itself if its sender had the right. That was a second way into an erasure, which no limit or trail saw beforehand. Now the
hub only links. The site then approves the draft in the sender's name, by the same path as any approval. A crash between the two leaves a draft.

## Who is the author?

The audit trail learnt a late link's author from the hub's reply, so a caller who hung up had no name, and could approve her own link. The link now
has a keyed hash of its author's name in the ledger, written with it. No lost reply or lost trail can make an author unknown.

Our first sketch compared the approver only with the author of the draft. But an approver could hang strangers on somebody else's draft, and then
approve the new list, which she alone had chosen. So the author of any link that adds to a draft counts as an author.

## How is the order kept through a lost ledger?

| a position is | what goes wrong |
|---|---|
| the log index | A recovery writes links and requests again, in the order in which sites return. |
| the epoch and the original log index | A ledger that is rolled back unnoticed uses the same indexes again in the same epoch. A link made an hour after a request can have the lower one. |
| the hub's clock | A clock that is set back puts a late link before its erasure, with no fault at all. |
| **the epoch and a hybrid logical clock; a link precedes a request only if both say so** | Chosen. It is exact within one history. Between two, a disagreement makes a draft. |

One case rests on the clocks alone: two histories of one epoch, which only a rollback that no site has noticed yet can make.

A link also keeps one bit of its own history: whether an end was erased when it was made. Our first sketch dropped that bit, since the positions imply it.
They do so only if the earlier request comes back too, and the site that holds the link's other end has no copy of that request.

Two copies of a link are now ranked ([the reference model](a-reference-model-of-who-is-erased.md) then found two holes in the ranking), where the later revision used to win. A withdrawal or a restoration beats any plain link, and the *first* plain link
beats a repeat. That one ranking keeps a withdrawn link withdrawn, and gives a repeated link its old place back.
[A reference model](a-reference-model-of-who-is-erased.md) later overturned the ranking of a withdrawal against a restoration.

## What does `complete` say of the person?

`state` only moves forward, so a link that arrives later cannot reopen it. Instead the status names the drafts and the later erasures that
are left, and the hub signs the same in each certificate. No ledger entry can prove that there is no draft, so that part is the hub's word.

A late link's request said `not_found` for a person who had been held, because its list of identifiers left out those that were complete already.
We deleted that filter, and the certificate now proves the whole person.

## What the chaos test found

On an overloaded machine, a withdrawal got 409 although the erasure that raced it had not followed the link. We read the record so: the withdrawal was written, the
leader changed, and the site sent it again after the erasure. The caller then believes that both ends are erased. A site now marks what it sends again, and the hub
confirms a repeated withdrawal that it has already made. The bug was older than this design. Our first mark was a single bit, and the next overloaded run
confirmed a *new* call because an earlier one had withdrawn the link. The mark is now the ledger's length at the first sending.

## What the first reader found

A reader who had seen none of this reproduced seven bugs within ten minutes, and one that the reference model had found too.

| bug | rule that now holds |
|---|---|
| An officer asked with an empty review, and approved what was left as the second person to the index's feed. | The first person of a draft is whoever caused it. For a link that was not late, that is the requester. |
| An officer linked strangers *before* a colleague's request, and approved that request. We had exempted old links, assuming that the colleague had seen them. | No exemption. |
| Cancelling `[gone, right, stranger]` left `right` linked to `stranger`. | A cancellation withdraws the whole list. |
| A holder gave back a request without the earlier one beside it, so the recovery crossed that identifier into a draft. | Whoever keeps a request keeps the earlier requests of its person. |
| The 202, and an open status, did not name a later request for the same person. | Every form of a status names it. |
| An officer's losing cancellation retracted her winning approval from the register. | The trail says which of the two lost. |
| A lost request that was asked for again kept the later deadline. | The earlier time of acceptance stands. |
| (From the reader of ids and lists.) A recovery made a complete request wait for an open one that was linked to it later, and so moved its `completed_at`. | A person is joined only by links that precede its request. |

What they had in common: the design treated a leftover link as if it were a late one, and a list as if it were its pairs.

## What the second reader found

| bug | rule that now holds |
|---|---|
| Our cure for the cancelled list overshot: it also withdrew a pair that another hospital's right list had named since. | A narrower list *seconds* the pairs that it repeats, and a cancellation leaves those. |
| A completion's times were lost if one holder had been away, since each holder kept only its own receipt. | Every holder keeps all the receipts of the person. |
| A site and a hub that were restored together checked the trail against each other, before the rollback was noticed. | Every recovery leaves a line that says that the trail could not be vouched for. |
| An export did not show that line. | It now has a period, like a gap. |
| A restored trail brought back a cancelled list, which could be approved. | A gap puts the lists that were waiting in doubt. They must be sent again. |
| Linked identifiers that were counted but not erased were never counted again. | Only an identifier that was asked for by name is free the second time. |
| A recovery made a reviewed request wait for a draft that was approved later. | It waits only for earlier requests, and for those that it would have taken along. |

In each, a fact was inferred from a stand-in: a position for a list, "recorded" for "erased".

## What the third reader found

Seconding was lost wherever one copy of a link replaced another: when a wrong list was sent with `restore`, and when a recovery brought one back. Cancelling
that list then withdrew a pair that a right list had made, and a later erasure missed an identifier. Both places now go through `PatientLink::replacing`.

It has to tell a second list from the same list sent again, or a nightly feed would second its own mistake and a stranger would be erased. We weighed three
signs. Two positions differ for the same list too. Two authors may pass on one regional index. A shorter list misses a right list of equal length. So each link
keeps a short hash of its list, for five bytes.

| other bug | rule that now holds |
|---|---|
| The two halves of a split row shared one draft, so approving the first erased the second unseen. | Without a fingerprint, only a draft that is its whole list can be approved. Refusing drafts with several erased ends would have missed one person replacing another. |
| After a loss of the trail, a later asker stood in for the first, and the first approved her own draft. | If the request may lie in a gap, the approver's own limit applies. |
| A recovery moved the times of an erasure that had followed a late link. | Its keepers also get the receipts of the identifiers that were erased earlier. |
| The trail named a later asker for identifiers that an earlier request had erased. | The cause is the request that the ledger accepted first. |
| A feed's withdrawals used up the quota that is kept for erasures. | They share the quota of loads. We first gave them half of the reserve, which only made the promised quarter an eighth. |
| A recovery charged every hospital's withdrawals to whichever site gave them back, which could then not vouch. | A link with a hub's receipt is free. |

The common cause is twofold. One record for each pair stands for every list that ever named it, and an erasure does not record which request caused it, so
both are inferred later from state that changes.

**These were left open then.** Since then [a pair keeps every list](../bugs/two_cancelled_lists_still_erase_stranger.md), which replaces seconding, and
[a request records its cause](../bugs/trail_names_later_asker.md). The first is reproduced, and the others were found by reading.

- A link that only a left-out site knew precedes an erasure, and the same row is sent with `restore` before that site returns. The restoration replaces the
  earlier link, so the other identifier waits in a draft although the erasure should have followed it. Keeping the earlier position is no cure by itself, since
  the link may have been withdrawn when the request came. A pair needs the periods in which it held.
- If the ledger is lost within about a second of a second request by name, the trail can still name the later asker. If the trail is lost and no gap covers the
  erasure, a later asker can still stand in for the first. If an earlier request for the person is still open when a later one completes, a recovery can still move its times.

## What it costs

A request is 6 to 12 bytes longer in the ledger, so a site's daily quota holds about 1.6 million where it held 1.7. A hub keeps 16 more bytes for each
erasure, and about as many for each link. These are sizes of the types, not measurements. At a site with a limit, a request takes one more ledger write, and gets 503 while no hub
answers, where a long list used to become a draft at once.
