# Labelling a second stay had the first refused

**How it showed.** An independent test that followed leads from other tests and from a review of the design found it. A result of an unlabelled stay was stored under the open stay before it. Once both were labelled, the whole series was refused for the first, on every run.

**Cause.** A stay's rows depended on which other stays had labels.

**Fix.** [They no longer do](erased_stays_results_return_under_open_encounter.md).

**Cost.** None beyond that fix.

**Tests.** `a_later_encounter_takes_its_time_from_an_open_stay_even_without_a_label` in `crates/fhir/tests/hospitals/meanings.rs`.
