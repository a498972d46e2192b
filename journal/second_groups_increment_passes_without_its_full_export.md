# A second Group's increment passes without its full export (open)

**Who found it.** A test of the fixes to series of exports, on c5c58c2f.

**How it showed.** One unit's full export was named with another unit's later increment. A stay of the second unit was stored without its first hour.

**The cause.** A new Group may continue any export, since some servers give a Group a new id each night.

**What else was weighed.** Demanding a full export of each Group would refuse those servers every night. It would be better to ask whether an earlier export has the Encounter, which we have not built.

**The test.** [Its script](../tests/known_bugs/inputs/second_groups_increment_passes_without_its_full_export.py) is an expected failure.
