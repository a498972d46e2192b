# Are the changed fault tests as strict as before?

Keepers, addenda, ancestry and the rules for charts changed several promises after 6881317d, and many fault tests changed with them. A test may follow a changed promise, but it must not lose anything else.
Somebody who had written none of the changes compared each test with its form at 6881317d. **All verdicts come from reading. Nothing was run, and the tightenings are proposals.**

## Tests that are looser

| test | what changed, and why | verdict | tightening |
|---|---|---|---|
| Simulator: `ServesWaiting` | It is new, and forbids serving a chart that waits in the draft of a fenced erasure. A later change for addenda (dc9d2f3d) made `Oracle::apply` add each entry's claims to `ever`. | **It could no longer fail.** `committed` subtracted `ever.fenced` after `apply`, so no erasure was ever newly fenced. That is mended in 64a8351d, but the seeds that ran in between say nothing of this rule. | Count the charts that enter `waiting`, and assert a minimum in the seeds with links and with charts. Plant `fence-ignores-waiting-charts` again. |
| Simulator: `completions::qualify` | An erasure with an open addendum does not count as purged or complete, since it used to open again. | Looser. A ledger that completes without a known holder, and gives that holder an addendum in the same entry, passes. `check_holders` runs only once the addendum is complete. | Unless the ledger has been rolled back, call `check_holders` when the status first says complete, before it is qualified. |
| Simulator: the last check of the seeds with charts | It subtracts the ledger's own `set_aside_at` from those who must serve, since the model does not know which charts lie behind a draft. | Looser than in the other seeds, though these seeds are new. A ledger that sets any chart aside for good passes. | Require that list to lie within what `waiting_on` reaches over the pairs that a chart has had, leaving out cancelled pairs and erased ends. |
| Chaos: `restore-ledger-unseen` | A quorum of keepers sees the lost entries, where one site did, since a lone site confirms nothing now. | Looser with the suite's four hospitals. Only one is heard afterwards, where three were. The hubs then wait for want of a majority, even if they wrongly vouch for their ledger. With 40 hospitals it is as strict. | Run `losses_that_the_hubs_or_the_sites_cannot_see_break_no_promise` with `--sites 11` too. At least six hospitals are then heard, and only three keepers. |
| Chaos: `never-early`, while a recovery has left a site out | An erasure that was complete before the loss need not wait, since a completion never changes. | Looser in two ways. Where no client saw the completion, the judge believes `completed_at`, so an early completion with an old date passes. Such dates [do occur](a-completion-never-changes.md#what-stays-open). And nothing requires the exempted erasures to stay complete, so either state passes. | Have the operator look up every open erasure just before the loss, and believe no `completed_at` from before a lookup that showed it open. Let `must_show` use `binds` for `complete`, as it does for `accepted`. |
| Chaos: `certified` | The recorder adds each addendum's hospital to the certificate's holders. | Looser. A holder that was known in time may be named only in an addendum. `never-early` sees that only if the holder was down. | Record those hospitals apart. Count one in `omits_none` only if `may_have_forgotten` holds for it or its link came after the request. |
| Leader: `neither_a_welcome_nor_a_removal_*` in `copies` | One step may send 32,768 of 192,000 copies, where it could send 4,096 of 36,000. Stretches are larger now that they are compressed. | Looser, by eight times. It also counts copies where it counted distinct names, so a repeated copy could hide a missing one. | Count distinct receipts. The old bound needs `PAGE_SUBJECTS` of 2,048 and two stretches to a step. If the larger stretches stay, measure how long one step holds up the leader, beside 6881317d. |
| Leader: `taking_back` | Four tests went with the offers of names, since only keepers have a history to give back. The new one counts what is written. | Looser. Nothing bounds what is sent back, and its sites recover one after the other, where they did so at once. Forged copies are still tested in `copies`. | Restore `RealSite::given`. Let twelve sites recover in step, and assert that those that are no keepers give nothing, and that all give seven histories at most. |
| Chaos and `scripts/promises`: the token that sends links | It has the role `index`, since `load` may no longer name another hospital's ids. | The checks are the same, but under faults a `load` token now makes only attempts that must have no effect. | Add a story in which a `load` token links its own chart to a shared number. |
| `scripts/promises`: `only_witness_down` | A lone site confirms nothing now, so further scenes take a whole quorum down. | Looser. Those skip `recover --without`, so no scene leaves out everyone who has a confirmed withdrawal. | Recover without that quorum, and require that the stranger keeps their records. |

## Tests that are as strict, or follow a changed promise

| test | what changed, and why | verdict |
|---|---|---|
| Chaos: the twin, and `remembered` | Both leave out the charts whose drafts nobody decides, since those are set aside. | Stricter. The list comes from the replies to the clients' own links, and the bits must still be equal. So a chart that is wrongly in the model fails, and so does one that is wrongly out of it. |
| Chaos: `outcome` | `not_found` may have an addendum. | As strict. That needs the conditions of both outcomes. |
| Chaos: `kill-keepers`, `reboot-without-keepers` | They are new. | A full run lacks them unless it names them, so old seeds keep their kinds of fault. |
| Simulator: `reportable`, `Event::Absent` | A cold start on the keepers' word releases claims that the ledger lost before a quorum had them. | It follows the promise. The size that is guarded is the leader's own word. But what a client is told binds in any case, and too large a size leads to `LossOverlooked` or `TooFewCopies`. |
| Simulator: `may_wait` in `charts.rs` | A true match may be a draft if a stranger has carried its number and a recovery has left a hospital out. | Sound, and part of a new model. It excuses no stranger's erasure, and the draft must be listed. It is a little wide, since a number that was corrected, or was mistyped only in a lost history, counts too. |
| Simulator: the last check of the seeds with links | Those who wait in drafts must not serve. | As strict. It is still an equality, and the model says who waits. It asks the ledger only about contested links, which may be followed or not. |
| Simulator: the inspector's retrain | It leaves out those whom the engine was told to set aside. | As strict for the engine. The last check judges the list itself. |
| Simulator: `is_yet_to_cross` | A complete erasure may have a link left to cross if its status says `unfinished`. | It follows the promise. The other end must still be refused. |
| Simulator: `intact`, `has_unknown_loss` | Losses are judged by intact frames, and an unknown loss counts as reported. | The first is stricter. The second accepts just what clients see as `records_missing`. |
| Simulator: scenarios | Seeds from 100,000,000 on strike keepers or have charts. | Earlier seeds keep their scenarios, and no minimum count fell. Seed 100,418,147 is an expected failure, and the model was not widened for it. |
| Planted bugs | Four were fitted to moved code, and four are new. | The four plant what they did. One of the new ones needs `ServesWaiting`. |
| Federation: `interface` | Two sites' statuses may differ in `requested_by` and `later_requests`. | As strict. Both differences are asserted, and the rest must be equal. |
| Federation: `hub_disks`, `hub_office`, `failures`; `tools/testbed` | Nothing. | They are as at 6881317d. |
| Federation: `approvals`, `succession` | A second keeper saves the change, and goes back with the hub. | As strict, with the same assertions. |
| Federation: `recovery`, `drafts`, `identifiers`; leader: `doubts` | A lone site's request gets 503. | They follow the promise. `drafts` still asserts that the request is carried out. |
| Federation: `fhir`, `fhir_increments`, `whole_stays` | The tests of `/v1/links/check` and `--fhir-dropped-ids` went with those features. | They follow the promise. The new tests assert who is still held, where the old ones asserted a refusal. None runs two loads at once, but a chart is now asserted in one step. |
| Leader: `recovery`, `completions`, `links`, `drafts`, `causes` | They expect an addendum where an erasure opened again. | They follow the promise, and assert the addendum's hospital and steps. Two expected failures became tests. |
| Leader: a holder that had attested, in `completions` | Its found backup opens no addendum, where a new test had expected one. | As strict. The times must stand, and the certificate must wait for its new signature. |
| Leader: `losses` | Ancestors take the place of epochs. | As strict. Only assertions about epochs went. |
| Leader: the newcomers in `copies`; `held_back` | A newcomer hears of its admission only once that is saved. `held_back` has five sites, so that most are heard while two are away. | As strict. |

## What this shows

The worst finding was in no single change. Two changes to the oracle were each right, and together they switched a check off, while every seed went on passing.
The simulator asserts minimum counts to show that passing was not trivial, but it had none for this check. A new check needs its count, and its planted bug must be run again after a merge.
