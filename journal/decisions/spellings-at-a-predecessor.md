# How does a stay's erasure reach another spelling at a predecessor?

**The problem.** The old site was sent `v-1001`, and its successor `V-1001`. The successor's erasure took along [an alias](a-stays-aliases.md) of its own spelling only. The old site attested that, and kept the stay.

| option | why not, or why |
|---|---|
| Every site notes each stay's plain form, and one alias names that | It would cost one id, and cover every jumble of capitals. But a predecessor takes no more loads, so one that an earlier release filled would never have the notes. Those are all the predecessors that exist. |
| The successor asks which spelling the old site has | The old site may be off for weeks, and the order must be written now. Its seal is a checksum, from which no key can be read. |
| One request that carries a list of keys | It needs a new event, a sealed copy and a way back after a recovery. It is the way to go if the cost below matters to anyone. |
| **An alias for each usual spelling** | The old site sees ordinary erasures, whichever release wrote its records. |

The usual spellings are those that a load already keeps out: no capital, a first capital or only capitals, each with any count of zeros up to 20 digits. An id with fewer than three digits has none.
A spelling under which the successor has another stay is spared, since that is the stay which it means at the old site too.

Drafts and a limit on age have no id to make the keys from, so each load at a successor notes them. Only the five bytes that a stay's id uses are kept.

**The cost** falls only on a successor, and in the ledger only for patients whom the old site may hold. We erased 3,000 stays such as `V-100001` in one request, in one run each on a very busy machine. The first column is a release build and the second a debug build, which overstates the times' difference:

| | 58204880 | now |
|---|---|---|
| ids in each erasure | 2 | 31 |
| seconds until accepted | 0.6 | 9.7 |
| seconds until complete | 3.8 | 15.0 |
| bytes of records for each stay of four hours | 370 | 890 |
| the old site's copy | remained | was gone |

Long lists suffer most. In a debug build, 10,000 stays took 45 s. 30,000 took 250 s and 330 s in two runs, against 5 s for the release build of 58204880, and had to be sent again after a 503. A profile showed no hot spot: the hub simply has 15 times the ids.
A call of 50,000 such ids held the leader for seconds, so calls for stays now have a tenth of that. It did not shorten the whole. A limit on age is less affected, since it erases 2,000 stays at a time.

**What is left.** A jumble of capitals at the old site is missed, unless the successor was sent the same. So is another spelling of a stay that an earlier release stored at the successor, if a draft or a limit on age erases it before it is sent again.

**The test.** `test_a_stays_erasure_reaches_its_usual_spellings_at_the_predecessor` in `tests/test_stay_erasure.py` takes the place of the script. It tries four spellings, by name and by age, and demands that a stay of a similar id remains.
