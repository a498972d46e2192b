# How does a site know that its encounter ids are unique, if nobody has said so?

**The problem.** A stay that moved to its right patient with corrected values [outlived her erasure](../bugs/moved_stay_with_new_values_outlives_its_erasure.md), unless the hospital had [declared its ids unique](unique-encounter-ids.md). We had called that a limit, since the same two tables may be of two strangers.
But a site need not guess from two tables. It has all the hospital's other stays.

| option | why not, or why |
|---|---|
| Store nothing until the hospital has said | Every existing job would stop at the upgrade. |
| Turn the declaration on when ids seem unique | It refuses records on a guess. It also makes loads take turns, reads every frame at the first load, and took 16 s for 1,000 stays after an upgrade, against 0.5 s. |
| Report every long id that two patients share | A hospital that numbers its days or wards would get a draft with most erasures. |
| **Store both, and report them if sharing is rare at this hospital** | Nothing is lost if the guess is wrong, and a person decides the draft. |

Only the last was built.

**How.** Each stay has one more likeness, a keyed hash of its id alone. Likenesses are already in the frame and the index, so no format changes. These have twelve fixed bits, which puts them side by side in the index.
Hashes are in no order, so the first 1,000 of them are a fair sample, and a load reads no more to learn how many stays share an id. Among 2.5 million stays, the remaining 52 bits give one false pair in 1,400 hospitals.

**The thresholds were chosen, and not fitted.** A long id counts as unique unless over a tenth of the sample, and eight stays more, share theirs. So a new hospital's first moved stay is noticed. A short id counts only among 20 stays or more, of which at most a twenty-fifth and two share theirs.
An id that five patients have is no moved stay. Dates never count: a unit with few admissions has had each day once, until two patients come together.

**What is left.** A stay that an earlier release stored has no such likeness until it is sent again. A hospital that reuses its ids is still judged by values alone. Two strangers who share an id at a hospital where nobody else does are reported with every load that has them.
