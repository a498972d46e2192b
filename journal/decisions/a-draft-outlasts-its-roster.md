# A draft outlasts its roster

**The problem.** In [a run of the promise check](../reviews/checking-the-promises.md#after-the-redesigns), a draft got 404 while a recovery left out the hospital whose records waited in it.
The record showed a merge, its reversal with a time, and the first version again without one. What stood on the pair was then only a former number, which is [idle](three-rules-of-identity.md) unless records lie under it.
Only a roster says that, and the keepers have no copy of a member's roster. So the recovered ledger read an unknown holder as none.

It was wider than the row said. Any number under which records arrive after an erasure has the same fault. And a returned person's idle numbers get new draft ids, so by the code the old id would have stayed dead after the hospital was back.

| option | verdict |
|---|---|
| No number is idle while a roster is unknown | Nearly every erased chart leaves an idle number. Each would become a draft for as long as the hospital is away, and an officer might erase a stranger's number. |
| Answer 503 for unknown drafts meanwhile | The status would still not name the draft, and its id would still change. |
| Tell the keepers that the number *was held*, as for erased patients | That also decides outcomes, and would turn a refused load into `erased`. |
| **The leader notes on the pair that its other end was enrolled** | Built. `Remark::Enrolled` travels with the pair's other remarks, and a pair that has it is never idle. |

The remark is written in the very entry that makes the draft, whether that has the erasure, the chart or the enrolment. So whoever is told of the draft after the keepers have saved that entry cannot lose it. Drafts of earlier releases get it when the leader goes through them.
[The remark later had to say which end it means.](../reviews/seeds-that-failed-before-0.2.md)

**The cost.** A load that is refused after its enrolment now leaves its draft for an officer, where the draft used to vanish. That is what promise 42 asks, and a draft without records holds up no erasure.
An erasure that is first sent while the hospital is left out still gets such a draft only once the roster is back. It waits for that hospital in any case.

**The test.** [A script](../../tests/known_bugs/fixed/draft_is_lost_with_the_roster_of_a_hospital_that_is_left_out.py) forces both orders, and demands the same ids while the hospital is away and after it is back. It got the 404 before the change.
