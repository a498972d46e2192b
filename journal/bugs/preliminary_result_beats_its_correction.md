# A preliminary result beat its correction

**How it showed.** An independent test that followed leads from other tests and from a review of the design found it. A preliminary lactate of 14 was corrected to 1.4 in a new Observation. The card used 14.

**Cause.** Readings of one time were ordered by their value.

**Fix.** They are ordered by status, then by `issued`, and only then by value. `meta.lastUpdated` stands in for `issued`, except between final results, which may be of two devices.

**Cost.** A stored stay whose value this changes needs `--fhir-replace` once.

**Tests.** `a_result_yields_to_a_later_report_of_the_same_sample` in `crates/fhir/tests/hospitals/meanings.rs`.
