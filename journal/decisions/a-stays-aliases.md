# How does a stay's erasure reach the same stay under another hash?

**The problem.** A stay's id has five bytes of a keyed hash of its encounter's id. A predecessor has [the same stay under another secret](../bugs/stay_outlives_its_erasure_at_the_predecessor.md),
and an export can send it [in another spelling](../bugs/erased_stay_with_an_accent_returns_in_capitals.md). Neither hash can be worked out from the erased one.

| option | why not, or why |
|---|---|
| Try more spellings | Each letter doubles the work of a load, so there is always a next bug. |
| File every stay under its folded id | It joins stays that a FHIR server keeps apart, and changes the keys in lost checksums and the order of training. |
| Split the five bytes between the folded and the exact id | Either half then matches a stranger's stay too often. |
| A successor files its stays under its predecessor's secret | Existing successors would need a migration without ids, and certificates a new rule for holders. |
| The predecessor drops the whole patient | It needs no secret, but destroys stays that nobody erased. A predecessor of d5d8d780 would attest and drop nothing. |
| **The erasure takes further ids along** | It needs no new event or certificate, and a predecessor sees only an ordinary erasure of its own stay. |

Only the last was built.

**The rule.** An *alias* is another stay's id with a holder of its own. The leader writes its request beside the stay's, and a `Person` that lists both. So the stay is fenced and complete only once each alias is, and its certificate shows each holder.
After a recovery the leader finds them again by their recorded cause.

A stay gets an alias for each predecessor that has its patient. It gets one for the folded id only if it is not written in one of three usual ways, which every load tries: no capital, a first capital, or all capitals. Most erasures therefore still have one id.

Aliases can be made only from the encounter's id. So each load notes them in the frame, for drafts and for a limit on age. A request that names the stay makes them too, for frames that lack them.

**What went wrong first.** The successor inherited the predecessor's alias as one more erased stay. Its checkpoints' labels did not know that id, so its audit failed. It now inherits only what the predecessor asked for.

**The cost.** A request for stays reads their frames once more, and a successor asks the hub one more question. Its erasures of stays wait while the old site is off, as those of patients do.
It refuses them without the old secret, or under a leader of d5d8d780. An alias takes about 50 bytes in a frame.

## No order without its aliases

At first an order went out with whichever aliases were known. Three bugs came of that: [a lost disk](../bugs/draft_of_stays_misses_the_predecessor_after_a_lost_disk.md), [a late secret](../bugs/limit_on_age_misses_the_predecessor_if_its_secret_came_late.md) and [two predecessors](../bugs/stay_outlives_its_erasure_at_the_first_of_two_predecessors.md).
Now a new order is refused unless it has a sure alias for each predecessor that may hold the patient. An erasure that the trail restores is not held up, since it was acknowledged, and brings its aliases along.

An operator may be unable to send an old stay again. `lost_former_secrets` could not end that wait, because it also vouches for a key that is in use. Taking the key away would let the predecessor's erased stays back in.
So a setting of its own, `emptied_predecessors`, says that an old site has no records left. `test_a_limit_on_age_needs_no_alias_at_an_emptied_predecessor` in `tests/test_stay_erasure.py` shows that.

## Stays that an earlier release erased

Their ids are gone, so no site can work out an alias by itself. The old site could only guess the stay from those that its successor lacks, which would destroy any that the successor was never sent.

A repeated request has the id. Its new aliases are now erased at a later position, so the first completion stands, and the stay gets an addendum for the old site.
Loads also try up to 1,800 further spellings of a long id, such as `InpatientStay`, for a patient with an erased stay. A site keeps the aliases that requests have named in memory until it restarts.

Two tests in `tests/test_earlier_records.py` show this, and were seen to fail.

## What is left

No alias is known, and none is erased, in these cases. The first has two scripts, for [capitals](../../tests/known_bugs/stays/earlier_erased_stay_returns_in_capitals.py) and for [the old site](../../tests/known_bugs/stays/earlier_erased_stay_remains_at_the_predecessor.py). The others have no test.

- An earlier release erased the stay, and nobody has asked for it again. A load still tries both cases of the first eight letters for those, and the usual ways to run words together.
- The alias is that of a spelling, the frame is from an earlier release, the stay was not sent since, and this process was not told its id. That is so for a limit on age, and for a draft that has outlasted a restart.
- A leader of d5d8d780 passes over the alias of a spelling.

A predecessor's copy under an id with other padding than the successor was sent is missed too.
