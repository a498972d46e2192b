# A correction to no result left the wrong value

**Found by** an outside test of cards and loads.

**How it showed.** A lactate of 14 was corrected to no result, since the sample was spoilt. The card went on using it, and a load stored it.

**The cause.** A result without a value made no reading, so nothing outranked the earlier one.

**The fix.** Such a result, or one in words, takes out the readings of its time and measurement that have a lower status. Between two final results the value stays, since they may be of two devices.

**The test** is `a_correction_to_no_result_takes_the_value_out` in `crates/fhir/tests/hospitals/meanings.rs`.

**What it costs.** A stay that an earlier release stored with such a value is refused until it is loaded with `--fhir-replace`.
