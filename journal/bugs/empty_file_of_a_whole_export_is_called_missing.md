# An export with an empty file was refused as partial

**Found by** an outside test of exports.

**How it showed.** A manifest without counts listed an empty file of results. It was there, and the load said to download again.

**The cause.** A file was counted only once it had given a resource.

**The fix.** An empty file stands for a listed one without a count, if it is named after that type or that URL. Letting any empty file stand in would let an empty `Condition.ndjson` hide a missing file of results.

**The test** is `an_empty_file_stands_only_for_one_that_it_is_named_after` in `crates/fhir/tests/hospitals/downloads.rs`.

**What it costs.** With a manifest that has no counts and no log, a download that died between making a file and writing its first line passes, since it leaves the same bytes.
