# A missing increment by POST went unnoticed

**Found by** a reading of the code and the journal.

**How it showed.** A manifest leaves out the parameters of a POST, so a missing night passed with its corrections and deletions. The guide only warned of it. An export of a Group's new members hid a gap in the same way.

**The cause.** An export that quoted no `_since` was taken to continue whatever came before.

**The fix.** It must show that it does. Its log may have the parameters, or it may repeat a resource of an earlier export, which proves that the two overlap. Otherwise the series is refused, with the two ways to mend it.

**The test** is `an_export_that_quotes_no_parameter_must_overlap_the_one_before` in `crates/fhir/tests/hospitals/series.rs`.

**What it costs.** Jobs that ask by POST, keep no log and do not overlap must add `_since` to their manifests. So must those whose server quotes no request at all.
