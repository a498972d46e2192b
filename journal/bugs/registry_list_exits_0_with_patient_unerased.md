# A registry's list exited with 0 while a patient's charts waited in a draft

**Found by.** An independent test of clients and connectors.

**How it showed.** Two charts shared a listed number and were not erased. `registry send` named no draft.

**Cause.** The reply named only the drafts of the sender's limit.

**Fix.** After taking a list, the site asks the ledger about everybody on it, and names the drafts of their linked identifiers.

**What else was weighed.** Keeping the drafts of the new requests alone would have let a retry, or next week's list, exit with 0.

**Cost.** Each list costs a question about all its patients. That was not timed for millions. `registry list` shows only this site's drafts that are one link from a listed id.

**Test.** `test_each_list_names_the_drafts_of_identifiers_that_are_linked_to_its_patients`. The finder's script passes. The test was not run without the fix.
