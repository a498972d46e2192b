# How can a request be cut into steps without changing whom it reaches?

**The problem.** A request that is more work than [one step of the leader](the-leaders-turns-and-budgets.md) is cut, and its site sends the rest again. Each order of a list must be judged as its preview was, which knew nothing of the others.
In a later step it was judged after the earlier erasures. Three patches kept connected orders, and then approvals, in one step, and outside tests found a way past each:
[a placeholder on many charts](../bugs/cut_list_spares_a_previewed_chart.md), [an approval](../bugs/cut_approval_is_refused_after_it_has_erased.md), and [a list that its site splits](../bugs/list_that_its_site_splits_spares_previewed_charts.md).

**How we knew that patching could not end.** We first wrote one test by made-up truth (`hub-rules/src/small_histories/cut_lists.rs`). It draws 1,800 small histories of charts, mistyped numbers, links, merges, requests and decisions, and cuts a list in every possible way, also with lost replies.
With a step of the least size, the patched rules failed it for all three casts of charts (e671165d). Four charts were enough.

## The options

| option | why it was or was not chosen |
|---|---|
| Keep connected orders in one step | This was the old rule. Placeholders connect any number of orders, so a step has no bound or the rule has a hole. It cannot help where the site or the client cuts. |
| The leader keeps a snapshot from before the first step | It is exact, and a new leader lacks it. |
| The first step judges all orders, and later steps only carry that out | Judging is a quarter of the work, so that step would have no bound. And a correction that is confirmed between two steps would no longer save its stranger. |
| The site has all orders judged first, and sends the verdicts along | The same for corrections. A repeat after a 503 would also be judged anew. |
| All steps share the position of the first | Links that are confirmed between two steps would then not be followed, although they came before that erasure. |
| **Each step is judged on the ledger as it stands, less what its own list has written** | Chosen for lists. |
| **The first step writes down the rest of the draft** | Chosen for approvals. |

We built only the first and the chosen ones. The others failed on paper.

## The rule for lists

A list has a name, which follows from its sender, its case and its ids. If it was previewed, the name follows from what was shown instead of the ids, so the parts of a long list share it.
Each of its steps notes the positions that it has given out (`Event::ListStep`). Erasures and words at those positions are hidden while the list's later orders are judged or previewed (`Identities::before`).
So neither the leader nor the site remembers anything. A new leader, a lost reply, a restarted site and a client's repeat all find the note, for an hour after the last step.

An order for an identifier that an earlier step took along widens that step's request, as it would within one step. That request follows nothing which was said after it. Whatever others say between two steps counts against a match, so it can still spare a stranger.

## The rule for approvals

An approval crosses no number, so its verdict is cheap, and one draft has at most 63 waiting persons. The step that takes the first order of a draft checks all of them, and writes the others into the ledger (`Event::Approved`).
From then on they count as erased for a cancellation, and the leader carries them out within its budget even if their site is gone. One draft always travels in one call.

## What it gains and costs

- No step takes more than its budget, apart from a single order that is larger. A group of connected orders could take five budgets, and an approval any number.
- A list in a federation with charts adds about 40 bytes to the ledger for each step. A storm that fits into one step adds nothing.
- A chart that a later step erases waits in a draft until then. A webhook may announce that draft. The site looks the first steps' statuses up again, so that its reply names none.
- Questions about a draft get 503 for the few steps that its approval takes.

## Wrong guesses

- We expected to hide the remarks that earlier steps leave on feeds' links too. The test found no history in which they matter.
- We first listed the persons of one step in the order of their orders. An earlier step's erasure then took the person of a later request, which a recovery cannot derive again. The test found that once it also lost the ledger.
- We first let an earlier step's request follow any pair that had a word from before it. The simulator found a merge that was undone, and said again between two steps.
- We first hid the earlier steps from every preview of the list. An outside test sent a finished list again, and its preview showed a later chart that the leader then rightly left alone. Both now follow one rule (`Identities::may_follow`), and the test compares them.
- We looked only at who is erased. The same outside test found a number that said `not_found`, because an earlier step had erased its chart. The state now keeps where the list of each later step began.

## What is left

- An erasure's person is fixed by its own step. So an earlier step's erasure can count fewer `identifiers` than it would uncut, and then names the others' holders as another request's.
- The keepers have no copy of these notes. If the ledger is lost between two steps, the rest is a request of its own, and what it no longer reaches waits in drafts. The rest of an approval can then be cancelled. Neither request had been acknowledged.
- The same holds for a list that is sent again after more than an hour.
- The parts of a list of over 50,000 ids that nobody has previewed are separate requests.
- An outside test requested an id of a draft between two steps of its approval, with a narrower review. The approved order is then dropped as carried out, and the ids that only it had shown wait in new drafts. The uncut approval did not have this flaw. We have not tried a fix, and its test is an expected failure.
