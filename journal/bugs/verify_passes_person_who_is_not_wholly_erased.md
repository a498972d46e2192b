# `verify` exited with 0 for a person who was not wholly erased

**Found by.** An independent test of the journal's and the documents' own admissions.

**How it showed.** A second chart waited in a draft, and only the text said so.

**Cause.** The exit code looked at that only with `--strict`.

**Fix.** `Explanation::shortfall` says why a valid document does not show the work done: a remaining identifier, an open addendum, an unsure hospital or a partial audit. Each gives 4. Among several files, an invalid one still gives 1.

**What else was weighed.** Making `--strict` the default would fail true certificates while a bystander is down.

**Cost.** Scripts must expect 4.

**Test.** The federation's `drafts` and `audits` tests, and `tests/test_addenda.py`. The finder's script passes. The test was not run without the fix.
