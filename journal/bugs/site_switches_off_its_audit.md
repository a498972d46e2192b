# The audited site chose its own audit

**How it showed.** A site that kept checkpoints of an erased patient, and answered `"settled": false`, got "Passed: every bit agrees". `verify --strict` accepted the report.

**The cause.** The audit looked for stray checkpoints and rebuilt the contribution only if the site said that it was at rest, and only if the number of records
in its status fitted one reading. Neither is signed. The verdict did not mention what was skipped.

**The fix.** The auditor counts the records itself. Both checks are made in every reading of all shards, and count if they agree, whatever the site says. A checkpoint whose label lists
a patient whom the site has attested is gone fails the audit in any scope, at rest or not. An audit of all shards that could not judge one of the two has "Passed in part", and `--strict` refuses it.
Reports that were signed earlier are judged by the same rule.

A site that forges its labels and denies being at rest still gets a pass in part, with exit code 0. From outside it looks like an honest site that is changing its layout.

**The tests.** `audits::an_audit_that_cannot_judge_all_passes_in_part_and_still_finds_a_tainted_checkpoint`, and `an_audit_of_every_shard_that_skipped_a_check_has_passed_only_in_part` in `crates/proof`.

**The cost.** An audit reads the site's files once more, and its checkpoints once more in each reading. An honest site passes only in part while it has a candidate's checkpoints, is very busy,
or holds over about 5M records. The report's format is unchanged.
