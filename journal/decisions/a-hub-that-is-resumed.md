# What stops a hub that is resumed with its memory?

**The problem.** Every check for a rollback ran when a process started. A hub that is resumed from a snapshot of its memory starts nothing, so it granted a lease on an old version to the first site that connected, although lost entries had fenced a patient of that version.
Our own [page of limits](../reviews/limits-without-a-fix.md) admitted this, and an independent review of that page found that its argument was older than the keepers.

**What the hub can rely on.** Its links do not outlast the resumption, so every site that it hears has said hello since. A site that has seen the fence shows the loss. So does any site whose lease is unbroken, since no fence is written without such a site's signature.

| option | why it was or was not chosen |
|---|---|
| Grant every lease only on a fresh word from a quorum of keepers. | All predictions would stop within a lease of the keepers' failing, against promise 73. |
| Ask that word for every new session. | A change of leader without the keepers would still stop every hospital. |
| Compare the hub's clock with the sites'. | It needs a new hello, and would let a clock decide whether an erased patient serves. |
| Ask the hypervisor. | Only some tell a guest, and we cannot test it here. |
| **Ask that word only for a site that holds no lease, and take an unbroken session of any other site in its place.** | Chosen (`protocol/src/hub/recovery/continuity.rs`). It needs no new message, since a site that holds a lease already says so ahead of its hello. |

Until then its lookups wait too, since the hub would say 404 of a request that it has lost.

## A site that only restarts

That rule also stopped the last hospital after a plain restart, which an independent reading found to weaken promises 20 and 73. We had been wrong that comparing clocks needs a new hello, since every request for a lease has the time since the site's machine booted.
A new process is now cleared if its predecessor's lease would still run, and both clocks agree on how long ago that was granted. A resumed hub has either lost time, which the site's clock shows, or skipped some, which it notices as a pause (`node/src/pauses.rs`).
We set the limit of one lease because clocks say nothing of a copy of the hub that ran elsewhere meanwhile.

**The cost.** If no hospital holds a lease, none has merely restarted, and a quorum of the keepers is down, nothing is predicted and lookups get 503. To the hub that is the same as being resumed, so promise 16 demands it. `tamsin recover --nothing-restored` ends the wait.

## A completion without its holder

A request is carried out even without the keepers. So a resumed hub completed it without a holder whose enrolment it had lost. Nobody was told at first, but after the recovery it was complete, with an addendum. The simulator found that, and then excused it.

| option | why it was or was not chosen |
|---|---|
| Take no request before the keepers are heard. | Promise 73 says that it is acted on. |
| Complete every erasure only after a quorum has saved its request. | Each erasure of a patient whom nobody holds would take a further round trip and write. |
| **Hold the last steps only while the leader is out of touch.** | Chosen. The event `HoldLastSteps` begins and ends that, so every later leader keeps to it. |

The excuse is gone. Without the fix, five of the test's 300 seeds then fail. The cost is that `completed_at` is later by as long as the keepers were unheard, and a reply just after a change of leader can say `fenced` where it said `complete`.

## Two hospitals

Each of two hospitals is a quorum, and always requiring both would let either stop the other. So a hub requires both only after it has noticed a pause of two seconds, and only until it hears a site that still holds a lease.
The cost is that a lone hub which was frozen for longer than a lease, while one of two hospitals is down, waits for that hospital or for an operator, as it does after a reboot.

## What is left

The third and the fifth of these are fixed: [what a quorum has saved stands](what-a-quorum-has-saved-stands.md).

- Both waits for a lease break promises, 73 and 20, although they keep promise 16. [A script](../../tests/known_bugs/ledger/last_hospital_gets_no_lease_from_a_paused_hub.py) shows them.
- With two hospitals, a hub whose clocks all went back has the same bytes as one whose second hospital has simply died, and promise 20 has that one serve. The pause is also known only to the process that noticed it, so a restart or a later leader forgets it.
  [A script](../../tests/known_bugs/ledger/resumed_hub_of_two_hospitals_forgets_its_pause.py) shows the restart. A mark in the ledger could close that part, and we have not built it.
  A pause that the first hospital's lease outlasts hides no fence, but can still hide an enrolment at the second.
- With more than seven, most members can replace the keepers that know better, if all those members missed the lost entries. The same bytes result when four keepers die during an outage of the network, after which the rest must go on by themselves. `open_bugs` in `crates/protocol` shows it.
- A hub that notices no pause trusts a snapshot from the ten seconds after a cold start or a recovery for the rest of those seconds.
- [Times that nobody was told](../bugs/unreported_times_replace_reported_ones.md) can replace those of an open erasure.

## What the simulator's seeds showed

Seeds 121, 167 and 275 each failed under some other change: a hub acted although a healthy site could have shown a loss. Only 275 still failed when we traced it.
After an earlier resumption, a site had five entries of another history. The fault keeps down only those with longer heads, so that site stayed up, and the resumed leader published 4 ms after it took the lead, before any site had connected.
Only a survey prevents that, and a resumed hub makes none. The judge now demands the halt from the first write that a resumed leader begins after that site's hello.

Three more of the seeds up to 2,499 failed at 84abcf5a, and are now in the test.

| seed | what happened | whose fault |
|---|---|---|
| 1720, 1762 | The ledger fenced an erasure while one of three keepers was up, so nobody could be told. It lost that, and the other two served the patient. | The judge's. No hub can know of it without hearing every hospital. The judge already let go of such a step when the keepers end a survey, and now does so at a resumed hub's first lease. Whatever a leader was free to report still binds. That change alone makes both pass. |
| 1893 | A resumed hub that heard two of four keepers called an erasure purged. The lost history had completed it, and its times came back. | The product's, though we first blamed the judge. It is why attestations and fences begin the hold too, and not only requests. The seed now takes another path, so `nor_does_an_earlier_request_complete_*` is its real test. |

The new entries sent every seed down another path, and three of the fixed ones then failed. In 750000166 the hold outlasted a stuck handover although every hospital was heard, which we fixed.
In 257 a resumed hub removed the very holder whose enrolment it had lost, so the recovery did not ask that hospital. The excuse had hidden this. A halt during a hold now doubts the roster of each hospital whose removal no quorum has saved.
In 100010695 a returning link joined a complete erasure to a person who waits for a draft. The judge excused that person's open erasures but not the complete one, and now excuses it exactly if it excuses all those.

**The tests.** `resumption` and `keepers` in `crates/protocol` run the rules, and the simulator has the fault `ResumeHubs`. `tests/test_without_keepers.py` pauses a real hub while a copy of it runs. No real machine was resumed, since we have no hypervisor here.
That test and six of `resumption` were seen to fail without the fixes. The others of `resumption` were written with them.
