# A case reference kept a short id

**Found by.** An outside test of reports. It was filed as a limit.

**How it showed.** Patient 4711 was erased under the reference `MRN 4711`, which the trail keeps for good.

**Cause.** Ids of up to four characters were passed over, because a year or a case's number looks the same.

**Fix.** Whether that is chance depends on the length of the list. One patient's id of three or four characters is seldom in an innocent reference, while a list of thousands has nearly every such number.
So a request for up to ten patients is refused if its reference has such an id, as it already was for five characters. The message says to write the case's number in another way if that is chance.

**What else was weighed.** A confirmation would need a new field, flag and box at every door, and a script would come to pass it always. Masking the digits would silently change an innocent reference.

**What is left.** An id of one or two characters, a short one in a longer list, or one that could be the year beside another number.

**Tests.** The last in `tests/test_holders.py`, and a unit test in `crates/api/src/reference.rs`.
