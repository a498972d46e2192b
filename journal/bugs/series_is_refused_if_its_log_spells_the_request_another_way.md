# A series is refused if its log spells the request another way

**Fixed since** by [having each stay remember its exports](../decisions/a-stay-remembers-its-exports.md). What follows is the earlier record.

**Found by.** An independent test of the last fixes, at ae2e57ef.

**How it showed.** A parent folder was refused, since a log that lay apart quoted its request with other escapes than the manifest. Release d5d8d780 loads it.

**The cause.** The two requests are compared as text.

**What was weighed.** Going by their time alone [let a partial export pass](log_without_its_files_passes_with_another_groups_export.md). Comparing their Groups and decoded parameters has not been tried.

**The test.** [Its script](../../tests/known_bugs/fixed/series_is_refused_if_its_log_spells_the_request_another_way.py) was an expected failure until the fix.
