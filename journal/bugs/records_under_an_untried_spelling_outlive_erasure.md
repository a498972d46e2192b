# Records under an untried spelling outlive erasure

Such records [now leave the model](../decisions/patients-whom-no-id-explains.md) once the hospital has listed its patients.

**Found by** a review of the documents' own admissions.

**How it shows.** 9c4fe45 stored one patient between a tab and a space, and another as `412345.0`. After the upgrade the first is erased by the bare id, and the second through a link to `412345`. Both erasures complete, and the records stay.

**The cause.** Only hashes are kept, and a site tries a fixed list of spellings of the ids that a request names.

**What is fixed.** [The rewritten number of a linked id is found](records_under_a_rewritten_number_outlive_erasure.md), and the next load or index mends an erasure or link from before the upgrade.
And a certificate is no longer sure where the search can miss. A frame of the first format is *unexplained* until a load names its patient. Each site tells the leader whether it has any, and the ledger then names it as unsure in every completion.
If only numbers can be wrong, that takes a link whose ids were never searched, since the rewritings of a named number are all tried.

**The cost.** An honest hospital with such frames is named too, until it has loaded its records again or turned the two settings off.

**What is left.** The records stay in the model until the operator removes them. An oddly spelt patient has the same bytes as any other, so leaving the unexplained out would empty every upgraded hospital's model, and would still purge nothing. Trying more paddings has no end.
A hospital is not named before its site has run this release. Nor is it for a frame that d5d8d780 has rewritten without a load, or for a number that lost digits in a ledger without earlier links.

**The tests.** The three about unsure hospitals in `tests/test_earlier_records.py`, of which the two that demand a name were seen to fail.
