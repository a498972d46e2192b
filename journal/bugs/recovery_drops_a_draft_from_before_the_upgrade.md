# A recovery dropped a draft from before the upgrade

**Who found it.** An outside test of persons, on release 0718e156.

**How it showed.** A number without records had a draft from 58204880. It outlasted the upgrade, and was gone after a lost ledger.

**The cause.** The present rules give such a number no draft. Only a table of the hub's own said that this one had had one, and the keepers have no copy of that.

**The fix.** The upgrade writes a remark on each such pair, and the keepers copy remarks.

**The test.** `test_the_draft_of_a_number_without_records_outlasts_a_lost_ledger` in `tests/test_earlier_drafts.py`.
