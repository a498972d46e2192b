# What should a site do with one stay under two patients?

A hospital can now [declare its encounter ids unique](unique-encounter-ids.md).

**The problem.** A stay is charted under the wrong patient, loaded, and then moved at its source. The next table stores it again under the right one. When that patient is erased, the first copy stays in the model, and nobody was told.
`/v1/stays` refuses a second copy, because FHIR's encounter ids are unique on their server. A table's need only be unique for each patient, and all of PhysioNet's are `1`.

| option | why not, or why |
|---|---|
| Refuse an id that another patient has | It refuses every table that numbers each patient's stays. |
| Refuse it if the id is long | A date of admission is long, is unique for its patient, and is shared by everyone who came that day. |
| Refuse it if the values are equal too | The interface promises that such a table loads. And a refusal would keep out the right copy, while the wrong one stayed. |
| Move the stay to the later patient | A guess would then delete confirmed records, and an older table would move it back. |
| **Store it, and name it in every reply until one copy is gone** | The operator learns as much as from a refusal, and no valid table is kept out. `tamsin load` exits with 4, since nobody reads what a scheduled load prints. |

A stay's *likeness* is a keyed hash of its encounter id and its first measured hour. The id alone would name every pair of patients with one date of admission. Ids with fewer than three digits have none,
since among thousands of stays that are all called `1`, some begin with the same pulse and nothing else.

The likenesses lie at the front of each frame's notes, and the index keeps them. So they are read by the scan that opens the store, and leave with their patient. The check for whole stays instead reads every frame at its first use,
which we did not want in the way of the first table after each restart.

**What it misses.** A stay whose first hour was corrected as it moved, one of which only later hours go to the new patient, a short id, and a stay that an earlier release stored and nobody has sent since.
