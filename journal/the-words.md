# The words

**The problem.** 0.1 named its parts with metaphors of its own. Each made sense where it was coined, but a reader who knew SISA and
Raft still needed a glossary, and no page said "unlearning". One erasure request was in turn an errand, a request, a duty, an order,
a debt and a retraction. "Token" meant both a patient's hash and a client's credential, and "term" was not Raft's.

**The rule now** is to use the field's word where it has one, even if it is duller. We kept site, hub, shard, slice, checkpoint, lease,
fence and roster. The golden digests of the learners and of checkpoint names did not change, so a few strings that are hashed, such
as `tamsin curvature 1`, still have the old words.

This table is for reading 0.1 and the commits that this journal cites.

| then | now | | then | now |
|---|---|---|---|---|
| token (of a patient) | pseudonym | | the crate `lineage` | `store` and `unlearn` |
| `curvature` | `ridge` | | workshop, foreman | engine, scheduler |
| recipe | model spec | | schedule | replay queue |
| course | training plan | | vault | checkpoint store |
| errand | client request | | amend, retraction | subtract, subtraction |
| duty, debt | pending erasure | | setback | backoff |
| order | a batch of erasures | | the engine's journal | retirement log |
| seat, bench | slot, site progress | | the site's journal | recovery log |
| floor | low watermark | | roll call, presence | roster snapshot, roster signature |
| position | log index | | decree, charter | configuration change, genesis |
| pulse | heartbeat | | lessee | incarnation |
| a member's beat | its generation | | scribe, notary | `ledger_io`, prover |
| term | leader state | | taster | Parquet sandbox |
| draft, promise | entry builder, deferred reply | | `tamsin bench`, `chaos`, `simulate` | the same, in `tamsin-lab` |

**What went wrong.** The first pass was made with regular expressions, over code and prose together. The compiler checked the code,
but nothing checked the prose: a revoked access token became a "revoked pseudonym", and "seat a contribution" became "slot a
contribution". It also reached three strings that separate the domains of hashes, which had to be put back. Everything
had to be read again.
