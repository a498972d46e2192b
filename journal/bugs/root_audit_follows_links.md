# An audit that ran as root gave its rights to the site's user

**How it showed.** A tester of the latest fixes ran a site as `nobody`, and put a link into the folder that root's audit had just made. The audit overwrote the link's target, a file of root's, and gave it to `nobody`.

**Cause.** [An earlier fix](../reviews/third-attack-on-custody.md) handed the audit's files to the site's user, and followed links in doing so. The hole was wider and older than that: without `--worker`, an audit runs whatever command the site's folder names.

**Fix.** The audit refuses to run as root if the site's folder or its `data/` belongs to anybody else, and says how to run it as that user. The handing over of files is gone.

**Test.** `test_root_does_not_audit_a_folder_that_another_user_controls` in `tests/test_custody.py`, which failed before.

**Cost.** A job that audits as root needs `sudo -u tamsin`, and that user must be able to read the certificate, the token and the auditor's learner.
