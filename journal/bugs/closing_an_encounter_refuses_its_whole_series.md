# Closing an Encounter had its whole series refused

**How it showed.** A later independent test of the clients and connectors found it. An increment ended a stay just before a result that was entered in error. The site refused the stay on every later night.

**Cause.** The site demanded the retraction that it had been told of, but the reader gave a stay only those within its last extent.

**Fix.** A stay keeps each retraction that lay in it after any export of the series.

**Cost.** None. One case remains: an Encounter that is cancelled before it has any value, and is then reinstated, may need `--fhir-replace`. Sending that cancellation's mark again would let an older series overwrite a value.

**Tests.** `a_stay_keeps_a_retraction_that_its_later_end_leaves_outside` in `crates/fhir/tests/hospitals/series.rs`.
