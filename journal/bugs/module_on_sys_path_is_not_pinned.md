# Edited code could train under the old fingerprint

**Found by** an outside test of clients.

**How it showed.** A learner added a folder to `sys.path` and imported its settings from there, or imported them only within `train`. Somebody edited them. An erasure then completed with a shard that neither version of the code gives, and both audits failed.

**The cause.** The fingerprint was taken before the learner was imported, so it did not find the first module. It did hash the second, but Python read that file again later.

**The fix.** The worker hashes again after the import, taking each module from where Python really found it, and imports every module of the user's own from the text that it hashed. Importing them all at the start would have been shorter, but would run modules that the learner only imports on some other machine.

Our first fix only searched the folders that were on the path afterwards. An outside test of it got past with a folder that was taken off again, a module of the same name beside the learner, an editable install, and a link that was repointed.

**The test** is `a_worker_pins_modules_on_a_path_that_the_learner_adds_and_runs_them_as_pinned` in `tests/test_learner_check.py`.

**What it costs.** A learner with a module that was missed gets a new fingerprint, and must be proposed again. No other fingerprint changes.

**What is left.** A folder that is added only within `train`, and a module that is imported by a computed name, are still not found.
