# One account of an erasure's holders

**The problem.** Three bugs had one cause. The last steps of an erasure follow the links, and wait for every chart that may be the patient's. Its certificate read only the person that the ledger fixed with the request, its addenda covered only erasures that had found nobody, and its audit read only the first of the certificate's two lists.
So [a certificate denied a holder](../bugs/certificate_denies_the_holder_that_it_waited_for.md), [kept too early a purge](../bugs/holder_between_purge_and_completion_gets_no_addendum.md), and [an audit retrained the wrong shard](../bugs/audit_of_a_late_holder_retrains_the_wrong_shard.md).

The options were argued, and only the chosen one was built.

| option | verdict |
|---|---|
| Let an approved draft join the first request's person | The person is what a recovery must find again, and what a complete erasure may never change. It would also do nothing for the erasures that are complete already. |
| Give every such holder an addendum | An addendum says that a holder turned up after the purge, which is false of one that the purge waited for. Earlier ledgers must replay as they did, so their certificates would stay wrong. |
| Name only the further erasures' ids | An audit needs the holder's identifier and its retired checkpoints, and would have to fetch more certificates from the site that it is auditing. |
| **Work the further holders out when a certificate is made, and add addenda only for those that still have records after the purge** | Built. |

**The rule.** Each holder is one of three kinds: it held an identifier of the request, it has an addendum, or it is a *further holder* (`state/src/across/erasures/further_holders.rs`).
The last kind is stored nowhere. It follows from the same walk as the wait, so the two cannot disagree, and it is known of old erasures too. A certificate puts all three in one list, `Evidence::holdings`, which the verdict, the printed page, the HTTP interface and the audit read.

**Who gets an addendum.** The test is whether the holder has yet to purge at the moment that it is joined to a purged erasure. That needs no comparison of times across lost ledgers. A holder that has purged already leaves nothing to wait for, so it is only named, with its own time.
We considered leaving complete erasures out, as the finder had. But the manual promises an addendum when "a link turns up", and a case system that hears nothing would go on believing the first `purged_at`.

**A chart that is asked for by name** joins no person, yet the erasure waits for it. It is named as one that *may* be the patient's, and is not among the `holders`.

**The format.** The binary encoding knows fields only by their order, so format 7 always has the entry that dates the purge, and a flag says whether that ended a wait.
At first only certificates with further holders got the new format. But a verifier could then not tell an old certificate of format 6, which may hide a holder, from a new one that hides none, and every audit of either would have had to retrain all shards. So format 6 is no longer issued.

**A wrong guess.** We took a signature that is later than the purge for a late holder. Losing the ledger of a real federation showed a holder that had been in time, and had only signed again. After a loss the certificate now says that the order is not known.

**What the hub's word still covers.** Which other requests concern the person, and who held their identifiers. Each of those requests has a certificate of its own, which proves the latter from the rosters.
