# Records that are lost together with the ledger are not missed

**This is open.**

**How it shows.** A site and the ledger both lose their disks. After the recovery the site serves with no records, and `records_missing` is false.

**Cause.** Only the site and the ledger knew what it had confirmed.

**What was tried.** Nothing was built; two ways were weighed. The other sites could keep a sealed copy of every confirmation, but that makes each hospital store
every other's loads. Or any site with no memory could report a loss of unknown extent in a recovery. That would miss a site that came back from a backup, and
no resend could ever clear it, only an operator's write-off. The second is the one to try.

**Test.** `recovery::a_site_that_lost_its_disk_together_with_the_ledger_says_so` is expected to fail. The outcome of its erasures does survive: `recovery::an_outcome_outlives_*`.
