# An increment was stored as a whole stay

**How it showed.** An independent test of the journal's and the documents' own admissions found it. An export made with `_since` had the last hour of a stay that the site had not seen. That hour was trained on as the whole stay.

**Cause.** `_since` was heeded only under `--fhir-replace`.

**Fix.** `crates/fhir/src/series.rs` follows what the manifests say that a series covers. A labelled stay with values that began before that makes the series partial. Two related holes are closed with it. A deletion whose full export is not named makes the command exit with 4. A stay whose subjects all name no Patient of the exports needs `--fhir-partial`.

**What else was weighed.** Refusing every series that begins with an increment would refuse a hospital whose first export begins at a chosen date. Refusing exports without a manifest, or stays without any subject, would stop most existing jobs and public data sets, so those remain unchecked.

**Cost.** Such loads need their full export, or the flag.

**Tests.** `an_increment_alone_has_only_the_stays_that_began_within_it` in `crates/fhir/tests/hospitals/series.rs`. The tests of deletions and subjects are beside it.
