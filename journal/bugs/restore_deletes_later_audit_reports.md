# The runbook's restore deleted later audit reports

[`tamsin backup` and `tamsin restore`](../decisions/backup-and-restore.md) have since replaced these shell commands, and `tests/test_backups.py` their tests.

**How it showed.** It was a lead from the independent test of the operator's tools. Signed reports that `tamsin audit` had written to `data/audits/` since the backup were gone after a restore.

**Cause.** The restore emptied all of `data/` but the trail.

**Fix.** It leaves `audits/` too, and unpacks the backup's reports beside the present ones. A report has no records, so keeping it brings no patient back.

**Tests.** `test_a_restore_keeps_the_reports_of_later_audits` in `tests/test_disks.py` runs the runbook's commands as printed.
