# A vendor's URI joins two hospitals' patients

**Open.**

**How it showed.** Two hospitals' exports both had their own record numbers under `http://example.org/mrn`. Erasing one's number 5 erased the other's.

**Cause.** FHIR says that a system's URI names one numbering everywhere, and an import believes it unless [the address is private](fhir_private_address_joins_hospitals.md).

**Why it is not fixed.** The same two exports are right if the URI is that of a national number, and then the link is needed. Dates of birth cannot be compared, since none leaves its hospital.
Only a person can tell, so a fix would have each hospital confirm each system that another has declared. The ledger does not keep such consent, and that was not tried.

**Meanwhile.** Compare an export's systems with `tamsin systems list` before its first import, and pass `--system URI=site-N` for numbers that are your own. Withdraw wrong links with `tamsin link --withdraw`.

**Test.** `fhir::two_hospitals_that_keep_a_vendors_uri_for_their_own_numbers_share_no_patient` in the federation tests is expected to fail.
