# Two exports that adjoin were refused for a gap

**Who found it.** An independent test of clients and connectors. Our own check of a series had brought the bug in.

**How it showed.** One export ended at a period's last millisecond, and the next began at the following one. The load said that an increment was missing.

**The cause.** Any `_since` after the end of the export before counted as a hole.

**The fix.** A step of one millisecond is none. A step of a second still is, since servers count milliseconds.

**The test.** `no_increment_is_missing_between_one_millisecond_and_the_next` in `crates/fhir/tests/hospitals/series.rs`, which failed first.
