# An auditor could not reach the limit on age

**Found by.** An outside test of the console.

**How it showed.** The HTTP interface gives the role `audit` the limit and its batches' certificates, and the console had no way to them.

**Cause.** That page lay under **Erase**, which is hidden from the role.

**Fix.** **Requests** links to it for everybody, and it has its form and its button only for those who may erase.

**Test.** `test_an_auditor_reads_the_limit_on_age_and_takes_its_certificates` in `tests/test_console_accounts.py`.
