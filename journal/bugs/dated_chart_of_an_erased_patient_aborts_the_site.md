# A dated chart with every trait aborted its site

**Who found it.** A test of the fixes to drafts, on real processes.

**How it showed.** Anna was erased before any chart of hers had come. Her chart then came with a sex, a date of birth and `updated_at`, and the site aborted. A dated chart that also had `birth_order` did the same with no erasure, in d5d8d780 too.

**The cause.** Each note of the recovery log had to fit one record of 112 bytes. The receipt for five traits and a time does not. [The fix for reused ids](erased_id_is_given_to_a_stranger.md) made that common, since it marks a dispute in the fifth trait.

**The fix.** A note that does not fit takes as many records as it needs. It has a checksum of its own, so damage to one part costs only that note, and parts of two notes are never joined. Other notes keep their bytes, so existing logs open as they are.
We also counted the site's other records of a fixed size. Heads, holdings and the witness's note fit with every number at its largest.

A site of d5d8d780 would still abort, so hubs send it no receipt that is too long for it.

**What it costs.** d5d8d780 refuses a log that has a long note. A site that is not upgraded cannot give that version of a chart back to a ledger that has lost it, and only the keepers' copies can. Send such charts again once the site is upgraded.

**The test.** `test_a_site_saves_a_dated_chart_with_every_trait` in `tests/test_bounds.py` failed in both cases without the fix. Three tests in `crates/site/src/recovery_log.rs` cover lengths, damage, and a note that lies across two reads. They were not run without the fix.
The case of a site of d5d8d780 was checked by hand, and has no test.
