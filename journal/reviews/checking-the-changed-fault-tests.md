# Are the changed fault tests as strict as before?

Keepers, addenda, ancestry and the rules for charts changed several promises after 6881317d, and many fault tests changed with them. A test may follow a changed promise, but it must not lose anything else.
Somebody who had written none of the changes compared each test with its form at 6881317d. All verdicts come from reading. [What became of the proposed tightenings](#what-was-tightened) is below.

## Tests that are looser

| test | what changed, and why | verdict | tightening |
|---|---|---|---|
| Simulator: `ServesWaiting` | It is new, and forbids serving a chart that waits in the draft of a fenced erasure. A later change for addenda (dc9d2f3d) made `Oracle::apply` add each entry's claims to `ever`. | **It could no longer fail.** `committed` subtracted `ever.fenced` after `apply`, so no erasure was ever newly fenced. That is mended in 64a8351d, but the seeds that ran in between say nothing of this rule. | Count the charts that enter `waiting`, and assert a minimum in the seeds with links and with charts. Plant `fence-ignores-waiting-charts` again. |
| Simulator: `completions::qualify` | An erasure with an open addendum does not count as purged or complete, since it used to open again. | Looser. A ledger that completes without a known holder, and gives that holder an addendum in the same entry, passes. `check_holders` runs only once the addendum is complete. | Unless the ledger has been rolled back, call `check_holders` when the status first says complete, before it is qualified. |
| Simulator: the last check of the seeds with charts | It subtracts the ledger's own `set_aside_at` from those who must serve, since the model does not know which charts lie behind a draft. | Looser than in the other seeds, though these seeds are new. A ledger that sets any chart aside for good passes. | Require that list to lie within what `waiting_on` reaches over the pairs that a chart has had, leaving out cancelled pairs and erased ends. |
| Chaos: `restore-ledger-unseen` | A quorum of keepers sees the lost entries, where one site did, since a lone site confirms nothing now. | Looser with the suite's four hospitals. Only one is heard afterwards, where three were. The hubs then wait for want of a majority, even if they wrongly vouch for their ledger. With 40 hospitals it is as strict. | Run `losses_that_the_hubs_or_the_sites_cannot_see_break_no_promise` with `--sites 11` too. At least six hospitals are then heard, and only three keepers. |
| Chaos: `never-early`, while a recovery has left a site out | An erasure that was complete before the loss need not wait, since a completion never changes. | Looser in two ways. Where no client saw the completion, the judge believes `completed_at`, so an early completion with an old date passes. Such dates [do occur](../decisions/a-completion-never-changes.md#what-stays-open). And nothing requires the exempted erasures to stay complete, so either state passes. | Have the operator look up every open erasure just before the loss, and believe no `completed_at` from before a lookup that showed it open. Let `must_show` use `binds` for `complete`, as it does for `accepted`. |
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

## What was tightened

| test | what it checks now | what the first run showed |
|---|---|---|
| `ServesWaiting` | The count `kept_waiting` has a minimum. | It guarded 4,964 identifiers in 936 seeds with charts, and 380 in 1,000 seeds with links. |
| `completions::qualify` | Without a rollback, the holders are checked when the status first says complete. | It passed. |
| The last check of the seeds with charts | What the ledger sets aside must be reachable from an erased identifier. | **64 of 1,000 seeds failed, and the proposal was wrong.** It left out the links that an officer's approval makes, which can put a chart into a new draft after its own pairs were cancelled. With those links, all passed. |
| `restore-ledger-unseen` | It also runs among 11 hospitals. | It passed. |
| `never-early` | The operator looks up every open erasure before the loss, and no earlier date is believed. A complete erasure must stay complete through every rollback. | It passed. |
| `certified` | An addendum stands in for a holder's attestation only if that holder's disk was lost with the ledger. | It passed. |
| `neither_a_welcome_nor_a_removal_*` | The receipts must be distinct. | It passed. **The bound on one step is still eight times that of 6881317d,** because a storm must fit in one stretch. |
| `taking_back` | Twelve members recover at once. Only keepers give anything, and each gives one history at most. | It passed. That is seven histories, where 6881317d allowed two. |

## A second reader

Somebody who had written neither the product nor these changes read the changes to `scripts/promises` since 6881317d, the tightenings above (e004bc86), and the benchmark's new way to follow erasures (adef0586 and 82221944).

| test | verdict | what was done |
|---|---|---|
| `scripts/promises`: the token that sends links | Looser, as said above. | In the story `own_number`, `load` tokens at two hospitals link their own charts to one number, and the second may withdraw. The second chart must be erased with the first exactly if its link stands. |
| `scripts/promises`: `only_witness_down` | Looser, as said above. | The fault `leave-quorum-out` recovers without the whole quorum that confirmed a withdrawal. Lookups get 503 then, so the stranger's records must be found on the disk. |
| The load that waits 15 s at most | Looser in two ways. A quorum that took longer had confirmed nothing, so its scene lost nothing. And at a lone site the load queued behind the feed's, which gets 503, so it might not be sent before the loss. | A quorum's load is awaited in full, as at 6881317d. A lone site's is sent beside the feed's. |
| A chart in a draft is not taken as trained on | Sound, and needed. It is a little wide, since a chart stays in doubt after its draft is cancelled. Its certificate still names its checkpoints, and the twin shows whether it came back. | Nothing. |
| A patient's first placement counts | As strict, since the old judge also kept one placement. Both assume that it never changes, which nothing checked. | Promise 26 fails if a patient changes shards at a member hospital. |
| The judge of promise 8 | It follows the promise, which now allows an addendum from `purged_at` on. But the judge of promise 62 still took any backup from before the *completion* for a cause. | The backup must be from before the purge. The new promise 82 holds an open erasure to its `accepted_at` across a lost ledger. |
| The judges of promises 19 and 47 | As strict. Each search by halves selects exactly the events that the old scan did. The judge of 19 knew nothing of a standby, since no site had one. | Two sites have one. Its answers count as refusals for every promise but 80, so they cannot satisfy 20, 72 or 73. |
| The second of promise 69 | Looser than the promise. The timing began 0.1 to 0.2 s after the keeper failed. And it counts on top of the slowest earlier request, however slow that was. | Requests are under way when the keeper fails. A case whose earlier requests took over a second can fail, but no longer counts as a test. The allowance stays, since a busy machine needs it. |
| e004bc86 | Each of its eight changes is stricter than what it replaced. `taking_back` bounds the bytes only from above, but `is_all_back` shows that enough came. | Nothing. The bound on one step in `copies` is still eight times the old one. |
| The benchmark: states move forward | As strict for each reply, and it now also sees `complete` go back. But it has two or three replies for each erasure where it had dozens, so a brief step back passes. | Nothing, since polling is what it was meant to lose. Promise 3 has chaos and `scripts/promises`. |
| The benchmark: nothing stale after a fence | Looser, even with 82221944. An erasure counted as fenced only when the slowest of its group was seen so. A stale answer in between passed. | The check also counts back to each erasure's own `fenced_at`. The reported times are unchanged. The same rule gave no false alarm on 985 fences and 33,744 predictions of seed 71002. |
| The benchmark: accuracy | Looser. It is scored at the first fence that is seen and then once a second, where it was scored every 100 ms. A dip between two samples passes. | Nothing, since scoring slows what is timed. Its lowest score cannot be compared with that of 6881317d. |

That reader made three changes that a further one should check. The judges of promises 18, 19 and 66 go by the longer lease while a scene has one in force.
The Python learner adds a digest of its rows to each checkpoint. And the last batch of a run is asked again if a standby answered it.

Between d40d6cfb and b3ed65d5, the wording of promises 7, 19 and 62 changed, for addenda and the standby. No other promise's did, but two things weaken promises in effect:

- **A recovery that leaves out every hospital which knew of a longer lease** may let them serve past a fence. The guarantees listed that as a limit, and the list of promises did not say that it breaks 16 and 17.
- **The default lease is 27 s, where it was 5.** Promises 18, 19 and 72 count in leases. So by default a site that is cut off can use a patient's shards for 27 s after the request, though never after `fenced`.

## Seeds that new messages led onto other paths

Any change to what nodes send moves every seed onto another path, so each such change runs about 25,000 seeds that nobody has run before.

| seeds | what failed | cause | what was done |
|---|---|---|---|
| 200000276, 200000323 | A matching chart became a draft and was not erased. | The model. An officer had cancelled the draft between two charts of that very person, so the third could be either's. | The model lets such a person's charts wait. The draft must still be listed. |
| 200000477 | The same. | The model. The chart was sent without its number after a recovery, and an older word with the number came back later. The ledger could not compare the two, and made drafts. | The model counts a number only if it is as new as the chart's own last word. |
| 12656 | A complete addendum changed its time. | The model. During a halt, one site gave back the first history's time, and then another gave back the last one's. No client is answered in between. | During a halt, an addendum may take the time of the last lost history, and no other. |
| 100009702 | A survey overlooked a loss. | **The product.** One of six hospitals had just been removed, and three of the other five recovered the ledger. Rolled back to before that, the hubs counted by the six, and missed two of those three. The third had gone back unseen. | A survey must also hear enough of the present members. The case in which the ledger has lost the removal too was [fixed later](../decisions/what-a-recovery-may-assume.md#a-removal-that-no-quorum-had-saved). |

Seeds 100010076 and 100010486 failed on a build that was never committed, and passed on the next. That build and its output are gone, so their own paths cannot be replayed.
We kept each seed's scenario and drew its events from other seeds. About 900 paths through that of 100010076 failed twice, both times with "lag behind an identifier of the same person". We traced the path of seed 100028052.

The model was wrong. A recovery added an identifier to a complete erasure, and the new identifier then completed too. But the first erasure's status still named, in `unfinished`, identifiers that *other* requests were erasing beyond a late link.
The model took that to mean that the person was still growing, stopped counting the first erasure as complete, and then found it behind the second. Now a person counts as growing only while one of its own identifiers is open.
That holds more erasures to the promises of a completion, and the same path passes. Nothing proves that the two original failures had this cause.

## A third reader

Somebody who had written neither the product nor these changes read each beside the code that it replaced.

| change | verdict | what was done |
|---|---|---|
| e1d09986: a halted ledger may change an addendum | Looser than its cause. The cause was that no client could have seen the first time. But it also excused an addendum from before the halt, and a change to any field beside `completed_ms`. | The addendum must have come during this very halt, and must become exactly what the last lost history had. |
| c4ca39bf: an outdated number is not carried | Looser than its cause, in two ways. It applied without any recovery. And it also dropped the demand that such a chart gets a draft, although the seed's chart had got one. | It applies only after a rollback, and only to whether the chart must be erased. |
| 01efe900: a damaged deposit | As strict. The assertions are the same, more bytes are damaged, and the test fails if the damage misses the deposit. | Nothing. |
| 1d8e30c0: a nonce for each pause | As strict. There are still 64 senders at most, so only loads that keep their places can fill 256. | Nothing. |
| b6fe854f: the tests of the chaos judge | Stricter. Every old case stays for an open erasure, and two that used to pass for a complete one must now be reported. | Nothing. |
| 1d00594e: promise 3 | Sound, but too wide. A lookup can wait 30 s, and so be answered by the new ledger. Nothing held that ledger to such a fence. | A fence belongs to the new ledger if its own `fenced_at` is after the loss. |
| 1d00594e: promise 79 | Looser. A site that took its missing members out of `shards_total` too could have been `settled` on a subset at any time. | The total may vary only for contributions that were served while an emptied or new hospital was being filled. |
| 45ad0577: the judge of a removal | As strict. It selects the same predictions as before 6980fd83, which had made this judge crash. | Nothing. |
| f2d18c9f: one way to stop a node | As strict. It has the same signal, patience and final kill. It also fails if the node was not running, which used to pass. | Nothing. |
| 6980fd83: promises 18 and 66 | Looser at one edge. A request from the 7.5 s *before* a scene lengthened the lease got 45 s, where it had got 7.5. | They go by the lease at the moment of the acknowledgement. |
| 6980fd83: promise 19 | As strict. It goes by the lease at the start of the outage, and promise 80 judges the standby's answers. | Nothing. |
| 6980fd83: the Python learner's digest | Stricter. The twin and the audit now see any difference in the rows, even one that the trees ignore. | Nothing. |
| 6980fd83: the last batch is asked again | As strict. A standby's answer gets the 5 s that a 503 had, and one more try. The twin has no standby, so such an answer can never pass. | Nothing. |
| The simulator's charts: a doubted hospital counts as left out after a halt | Looser, but sound. Its roster is as unknown as that of one that was left out. It concerns only contested numbers, ends when the hospital vouches, and the draft is still demanded. | Nothing. |
| f9dffe8b and its two parents: the simulator, and the receipts of a removal | Stricter in the simulator, where a returned fence binds and fewer completions are excused. The test of a removal allows exactly one new receipt for each site. | Nothing. |
| The same: the tests of a lost lease and of a lost fence | The first is as strict. The second now gives back the copies of the keeper that was connected, since the other could not have heard of the fence. | Nothing. |
| 8cb9d56d: the simulator's reprieves | It only adds checks. After a rollback it forgets every time limit, even of erasures that the ledger still has, and then only the fence is judged. | Nothing. |
| Chaos, `never-early`: a purge from before the loss may be shown while a hospital is left out | Looser, but sound and needed. A new purge is still forbidden, and so is a date that any lookup contradicts. | Nothing. |

Three leases of 14 s outlast most scenes that have one, so promise 18 says little there. Promises 17, 74 and 77 do the judging.
With the two tightenings of the simulator, 13,000 seeds passed at 39d3e52e, among them 12656 and 200000477.
None of these five tightenings has been seen to fail on a planted bug of the product.

## What this shows

The worst finding was in no single change. Two changes to the oracle were each right, and together they switched a check off, while every seed went on passing.
The simulator asserts minimum counts to show that passing was not trivial, but it had none for this check. A new check needs its count, and its planted bug must be run again after a merge.
