# A draft's id stands for one question

**The problem.** A link's draft was named by the position of its words, which all the pairs of one list or chart share. Those pairs can begin to wait at
different times and for different people, so one id came to mean one thing after another. A [retried approval](../bugs/retried_approval_erases_a_stranger.md) and a
[late cancellation](../bugs/approval_and_cancellation_both_succeed.md) then decided what nobody had seen. Two special cases had already been added against this, and both bugs got past them.

**The options.** Only the last was built.

| option | why it lost |
|---|---|
| Demand `review` with every decision. | It breaks every program that decides by id, and two drafts of one chart for two people have the same fingerprint. |
| Keep the id, and have the ledger remember what it first named. | Two people's statuses would still name one id, and the second draft could never be cancelled by its id alone. |
| Derive the id from the position and the erasure. | Statuses and certificates hold a position, so the ids in certificates that are already issued would change. |
| The leader gives each further draft a new position as its id. | Chosen. |

**How it works.** When pairs begin to wait, `hub/draft_ids.rs` groups them by list and by erased person. The first group keeps the list's position, and each later one gets a
`Remark::Drafted`. A site is shown the id in place of the position, so sites of the previous release gain from it unchanged.

**What went wrong on the way.** Applying an erasure files a pair under its old position for a moment, before the remark moves it. That made the ledger forget the earlier
cancellation under that id, so its repeat lost its answer. A stricter assertion in `a_cancellation_is_not_confirmed_again_once_its_list_has_made_another_draft` showed it.

**What it costs.** The remark needs the second vocabulary, so ids are new only once every hub is upgraded. It is in the keepers' sealed copies and not in the sites' receipts, which
older sites could not read. A draft that returns without it is [renamed if the ledger shows another with its id](../bugs/chart_waits_under_another_drafts_id_after_a_recovery.md). Where an id is used again all the same, the site that approved it still recognises a repeat from its audit trail, but another site does not.
