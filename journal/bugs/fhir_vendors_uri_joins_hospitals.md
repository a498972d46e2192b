# A vendor's URI joined two hospitals' patients

**How it showed.** Two hospitals' exports both had their own record numbers under `http://example.org/mrn`. Erasing one's number 5 erased the other's.

**Cause.** FHIR says that a system's URI names one numbering everywhere, and an import believed it unless [the address is private](fhir_private_address_joins_hospitals.md).
The same two exports are right if the URI is that of a national number, so only a person can tell.

**Fix.** The ledger already says which hospital declared each name. An import refuses a name that another hospital declared, in an identifier or as `--fhir-id-system`, until `--system` says what it means.
Of two imports that declare a name at once, the later is refused. A URI that an admin has declared as another name for `shared`, or for a system such as `national`, needs no flag: that declaration is the statement that it is common.

**Test.** `fhir::two_hospitals_that_keep_a_vendors_uri_for_their_own_numbers_share_no_patient` and `fhir::a_uri_that_is_declared_for_a_common_number_links_every_hospitals_patients` in the federation tests.

**Cost.** Where the first import declared a national number's URI, every other hospital passes `--system URI=URI` with each import. `GET /v1/systems` has a new field, `foreign`. No stored format changes.
Links that were made before the fix [are found by the next import](fhir_local_system_name_joins_hospitals.md).
