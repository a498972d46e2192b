# A placeholder whose hours descended was loaded in part

**Found by** an independent test of loads.

**How it showed.** A table had over 250,000 records under one id, with each stay's newest hour first. It was refused only after other records were stored.

**The cause.** The command counted only the hours that were later than all before them.

**The fix.** [The site is shown all hours](load_with_a_standbys_id_is_applied_in_part.md) of such a patient together.

**The test.** The second test of `tests/test_placeholder_ids.py`, which was seen to fail.
