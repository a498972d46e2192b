# After a lost disk, notices lacked their reference

**Who found it.** A tester of the clients and connectors.

**How it showed.** A site without a mirror started on an emptied `data/`, and sent the notices that its receiver had not yet taken. They had `reference: null` and `requested_by: null`,
as those of another hospital's requests do, and were never sent again.

**Cause.** The webhook read the audit trail before the site had taken it back from the ledger. [The limit on one person](limit_forgotten_after_restore.md) had the same fault.

**Fix.** The webhook sends nothing until the first fetch since the site started has ended.

**Test.** `test_a_notice_has_its_reference_after_the_disk_was_emptied` in `tests/test_operations.py` failed without the fix.

**Cost.** The first notice after a start can come a second later. A site that starts while no hub answers announces its waiting lists only once one does, and nobody could approve them before that.
