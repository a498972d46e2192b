# A second Group's increment passes without its full export

**Who found it.** A test of the fixes to series of exports, on c5c58c2f.

**How it showed.** One unit's full export was named with another unit's later increment. A stay of the second unit was stored without its first hour.

**The cause.** A new Group may continue any export, since some servers give a Group a new id each night.

**The fix.** A load looks at the labelled stays of a new Group that were under way at its `_since`. Such a stay lacks its beginning if no earlier export of results has it, it began an hour or more before, and it has no result from before.
The series is refused if there are more of those than stays that continue an earlier export.

**What else was weighed.** Demanding a full export of each Group would refuse those servers every night. Refusing each stay whose Encounter no earlier export has would refuse them whenever an admission is entered late.

**The cost, and what is left.** One stay cannot show which case it is. An honest series needs `--fhir-partial` if most of one night's labelled stays under way were entered an hour late and without their first results.
Another unit's increment passes if each of its stays lacks less than an hour, or has a result that was charted late.

**The tests.** `test_a_second_groups_increment_needs_its_full_export` in `tests/test_fhir_series.py` was seen to fail. `test_a_group_may_get_a_new_id_each_night` has five honest series.
