# The audit of a certificate failed an honest site whose patients had equal rows

**How it showed.** It was a lead from the independent tests. With made-up patients whose rows were all the same, `tamsin audit --certificate` failed an honest site in a signed report, while the full audit passed.

**Cause.** Checkpoints are named by their contents. Another shard had the very checkpoint that the erasure had retired. The audit retrained only the patient's shard, and called every retired digest on the disk a stray.

**Fix.** If a retired digest is on the disk of a site at rest, the audit retrains the other shards, one at a time, until their own records have explained it. What none explains is a stray, as before. If the site changes meanwhile, the reading is made again.

**What else was weighed.** A checkpoint's label names its shard, but a label is the audited site's own word.

**Cost.** The audit of a certificate takes as long as a full one at a site that really has kept a retired checkpoint.

**Tests.** `test_the_audit_of_a_certificate_passes_a_site_whose_shards_have_equal_checkpoints` in `tests/test_command_guards.py`. The tests in `audits.rs` show that a kept checkpoint is still caught.
