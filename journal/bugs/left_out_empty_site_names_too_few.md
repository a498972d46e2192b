# An emptied site that a recovery left out named too few patients

**How it showed.** A tester of the core found it. The hub was restored from a backup, and recovered `--without` a hospital whose disk was gone. That site was later started empty, as the runbook says.
It named 20 of its 40 patients. Once those were sent again `records_missing` was false, though all that it had loaded since the hub's backup was gone.

**Cause.** An empty site knew that it had been left out only if the ledger listed nobody at it. The roster in a backup is not empty, but it is stale.

**Fix.** The roster no longer matters. An empty site says that it may lack anyone whenever a ledger that has lost entries still waits for its word. [That word now covers its checksums](halt_hides_lost_records.md).
A ledger also lacks the word of a site that it has merely not heard since a cold start, and then it has lost nothing. The welcome now says which it is, so such a site still names exactly whom it lacks.

**Tests.** `recovery::an_empty_site_that_was_left_out_*`, which failed before the fix, and `recovery::an_empty_site_that_was_only_unheard_*`, which guards against a needless alarm.

**Cost.** A welcome has one more field. Such a site needs a full resend and `tamsin missing --write-off-all`, even if the hub's backup happened to be current.
