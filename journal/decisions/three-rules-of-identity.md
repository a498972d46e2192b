# Three rules instead of inferring who is one person

## The problem

At 58204880 a stranger could still be erased in several ways, and each fix had bred a relative. Reading the open scripts side by side showed why.
`merge_by_a_number_takes_a_stranger_who_had_it_first` demands that a contradicting chart with the merge's number is spared. `true_merge_is_doubted_though_its_duplicate_came_first` demands that such a chart is erased.
The ledger has the same bytes in both. Four more scripts were on each side. The code told them apart by the charts' times and by their order in a file, which say nothing about who is who.

So the fault was the attempt to infer. [The rules](../../docs/identifiers.md#whom-an-erasure-reaches) are now: only stated identity joins, a number reaches one hop if its carriers agree, and all else is a draft.
Patient indexes work like this too: they merge ids of one type, and send a possible match to a person.

## What it costs

`tests/test_needs_a_person.py` invents 4,000 patients at six hospitals and erases 2,000. **Its rates of error are invented.** They were written down before the first run and not changed.
Then 14% of the erased are admitted again, a fifth of them at another hospital. The table counts the requests whose status names a draft.

| of 2,000 requests | 58204880 | the three rules |
|---|---|---|
| by national number | 42 | 42 |
| and after the readmissions | 44 | 42 |
| by record number | 55 | 49 |
| and after the readmissions | 57 | **102** |

Neither program erased another patient's chart. The aim was under 3%, or 60. **The last row misses it.** A patient who was erased by record number and then turns up at a new hospital now needs an officer, since nobody has requested her national number.
The readmissions are sent by a token that may erase. With a `load` token each one at a new hospital is a draft, under either program.

We could have let such a late chart through if it agreed with a chart that had the number before its erasure. That is the code which kept breeding: it must know which traits are from before the erasure, whether the id was given to somebody else since, and whether the number was corrected.
A draft is out of the model and can be undone, and an erasure cannot. So we left the row, and the manual says to erase by national number. Explicit links alone were ruled out earlier: without a patient index, every request by national number would need a person.

## Decisions on the way

All were argued, and only the chosen one was built.

**Two charts that agree need a pair of their own.** An erasure used to travel through the number, and so erased it. That shut out the true owner of a mistyped number for good. Passing through an id without erasing it would have changed every walk over erased ids.
Instead the leader writes one word on the two charts' pair, of the kind that it already used for questions. It is copied, restored and followed like any link, so no event was added.

**The number that is left is *idle*.** A pair with one erased end is a draft, so every erasure by record number would have left one. The pair is now no draft until records, a chart or a link hang on the number. That is derived as entries are applied, so a recovery gets it right in any order.
Each idle number has its own draft id from the start. With a shared one, a repeated approval could have erased the second number's records.

**A draft crosses no number.** Approving used to run the whole search, so the state had to know what lay *behind* each draft, with budgets and postponed work. What a draft erases is now a component of a symmetric relation, which any of its ids finds alike.
The price is that a third chart gets its own draft after the approval.

**A merge by a shared id counts as stated only within the chart's own system, and while no other hospital has that id.** The prototype asked only who holds the id. But a hospital that files some patients under national numbers would then have erased Bob for a typing error in Anna's merge.

**The site still approves its own links between two spellings of one id.** We had expected that a request must name them. But the site has seen both texts, so nothing is guessed, and no request had to change.

**The earlier rules stay in `state/legacy/`,** since setting aside and completion are derived during replay. The entry that names the third vocabulary judges every draft anew, and keeps each waiting one a draft even if it would now be idle.
`tests/test_earlier_persons.py` opens a federation of 58204880 that had crossed two numbers and a merge by a number.

## What went wrong

- A link from an index to an idle number woke its draft, but the reply did not name it, so `tamsin link` would have exited with 0. A test of real processes showed that.
- A feed can link a chart before it loads it. Where ids are shared, nothing then shows which end is the chart, and the chart got no draft. The leader now asks again when the id is enrolled.
- After a recovery, the first check of a match demanded that both charts' numbers were back. One receipt is not enough for that, so a true match became a draft. Only evidence against a match now drops it.
- An idle number that came back without its draft id woke under the id of a decided draft. A returned person's idle numbers now get new ids.
- We dropped the wait for drafts that lie beyond another draft and another erasure, as inference. Four of 10,000 seeds with links showed that a promise rests on it, so it is back in ten lines.
- Two seeds of the simulator ended with an open erasure, and we suspected the idle numbers. The cause was another change: a hospital may now attest that it stored nothing, and the oracle still counted it as a holder.

## The checks

The simulator's model of charts now applies the three rules to the ledger's words by itself, and has two new planted bugs. Its model of links blamed the wrong order of a call in seed 41033689, and now asks every order that reaches the identifier.

Six scripts demanded the erasure of a duplicate that was merged by a national number. They now demand `fenced`, a draft, and that approving it erases the duplicate:
`first_merge_under_as_of…`, `true_merge_is_doubted…`, `true_duplicate_is_doubted…`, `earlier_duplicate_of_a_merge…`, `later_chart_with_one_merged_number…` and `unrelated_later_chart…`.
The first also had a variant in which the merge names a record number that the survivor had already. Under an assumed time that still leaves a draft.

The judge of promise 66 once failed on the draft of a national number that a recovery had left. No such draft arises now, so the judge got no allowance for it. It allows one only for a number that an index has linked to a waiting chart.
The chaos run's client approves the draft of its own late link, so its judge is unchanged.
