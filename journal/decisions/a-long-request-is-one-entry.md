# How does a long request of links stand whole?

**The problem.** A request may name 50,000 ids, and each list joins every two of its ids. That is up to 1.6 million pairs, far more than one entry may take without the leader being deposed.
So the site had the leader rehearse the request, and then sent it in parts. Two scripts showed a part standing alone: another call came between the rehearsal and a later part, or the rehearsal ran out of its 50,000 pairs.
A site or a hub that died between two parts did the same, and so did a quota that ran out.

| option | what it costs |
|---|---|
| Refuse over 50,000 pairs. | It was tried in the last release. It breaks programs that send 12,500 people with four ids each, which the docs allow. |
| Write only a star for each list, which is at most 49,999 links. | It makes the same persons, until a link of the centre is withdrawn. And a withdrawal must still bar every pair, so it cannot be a star. |
| Write the pairs unseen, and show them all with one last entry. | Every read of a pair or of a neighbour would have to ask whether its batch is shown. |
| Lock the request's people while the site sends its parts. | A feed could then delay an erasure for as long as it liked, and a site that dies leaves half a request. |
| **Write the request itself, and let its pairs follow.** | Chosen. The ledger has one more entry of about 1.5 MB, and a table of the rows that are left. |

Only the last was built.

**The rule.** The leader judges the request once, and writes it in one entry. From then on nothing can refuse it, and any leader writes its rows, 10,000 pairs to an entry, when it has nothing else to write.
A call that names somebody whom an unwritten row can reach has those rows written first, in its own entry. So nobody can see a part, and an erasure waits only for the rows of its own person. This is how a lock-free structure has a reader help a writer instead of waiting for it.
The site then asks what has become of the rows, a part at a time. Those questions draw the rows forward too, and their replies wait for the keepers as any other.

**Judging it in one step.** The ordinary rule runs on the pairs of each row's least id, which make the same persons as all pairs would. A row stays withdrawn if any of its pairs was, so the pairs between ids that have ever had a withdrawal are added, up to 50,000.
Past that bound, a row that would stay withdrawn may count as linked. That can refuse a request, and cannot let a part stand. The quota for all rows is spent at once.

**A lost ledger.** Our first version stopped there, and the keepers had only the pairs, 4,096 to a page. A ledger that was lost in the middle would have got a part back. So the keepers now save the rows first.
Whoever has one pair then has the whole request, and a recovery finishes it. A last copy says that every pair is saved, or each recovery would write all past requests again.
Dropping the pairs of an unfinished request instead would be wrong: an erasure may already have relied on a row of a withdrawal.

**What we nearly got wrong.**

- A second long request for the same people first waited in line. A client that gives up after eight seconds would then have queued a new pass with every try. It gets 503 instead.
- Taking an equal request for a repeat would answer 200 to a second withdrawal without undoing a restoration between the two. Only the site's own repeat of a call counts as one.
- Each row has its position from the start. A backup from the middle of a long restoration would otherwise restore a link again after its later withdrawal.

**The tests.** `long_requests` in `crates/protocol` forces each order, and `tests/test_whole_calls.py` kills the site and the hub.
