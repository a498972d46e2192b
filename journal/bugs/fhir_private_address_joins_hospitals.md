# A private address joined two hospitals' patients

**How it showed.** Two hospitals each gave their server's address, `--fhir-id-system http://localhost:8080/fhir`, as the guide says. Erasing one's Patient 7 erased the other's.
So did identifiers whose system was on `[::1]`, `0.0.0.0`, `10.0.0.5`, `host.docker.internal` or `LOCALHOST`.

**Cause.** [The rule for local names](fhir_local_system_name_joins_hospitals.md) looked for two spellings of the machine itself, and did not apply to `--fhir-id-system`.

**Fix.** `is_common_uri` reads the host. A loopback, private or link-local address, a name without a domain, and a domain that no registry gives out are in doubt, in an export and in the flag alike.

**Test.** `a_system_at_an_address_that_any_hospital_may_have_is_in_doubt` in `crates/fhir`, and `fhir::an_address_that_any_hospital_may_have_is_no_system_unless_vouched_for` in the federation tests.

**Cost.** A hospital that has loaded under such an address must pass `--system ADDRESS=ADDRESS` from now on. Two hospitals that have both done so are not parted by the fix.
[A later fix](fhir_vendors_uri_joins_hospitals.md) covers one public URI that two hospitals use, and one name that both give to `--fhir-id-system`.
