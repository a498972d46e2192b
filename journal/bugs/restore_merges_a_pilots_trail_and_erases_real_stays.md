# A restore merged a pilot's trail, whose limit on age erased real stays

[`tamsin backup` and `tamsin restore`](../decisions/backup-and-restore.md) have since replaced these shell commands, and `tests/test_backups.py` their tests.

**How it showed.** An independent test of the operator's tools found it. A pilot and the real federation each had a `site-1`, and their backups shared a folder. The runbook's restore merged both trails, which put the pilot's limit in force.

**Cause.** The restore judged whose a backup was by its file name, and a trail had no mark of its owner.

**Fix.** A site marks `office/` with an empty file that is named after its key (`office/src/owner.rs`). It neither opens nor merges a trail with another mark, and its status names the folder. Before the runbook's restore deletes anything, it compares the marks of `data/`, of each backup, and of the backup of `data/` that was made together with each trail.

**What else was weighed.** A table in the database would have needed a new format, and the shell could not have read it. Refusing unmarked trails would lose the backups of earlier releases.

**Cost.** A trail that an earlier release wrote, and whose `-data.tar` has been deleted, still cannot be told from the site's own.

**Tests.** `test_a_restored_trail_of_another_federation_is_named_and_not_merged` in `tests/test_trail.py`, and `test_a_restore_refuses_the_backups_of_a_namesake_in_another_federation` in `tests/test_disks.py`.
