# An older version of an erased chart erased a stranger

**Who found it.** An independent test of the core, after the new rules for charts. Release d5d8d780 has the bug too.

**How it showed.** Two dated versions of an erased chart arrived in the wrong order. The older had a mistaken merge, which the newer had undone. The stranger was erased at once.

**The cause.** The hubs kept neither the time nor the former ids of a chart once it was erased, so every version from after the erasure passed for the newest.

**The fix.** They keep both, by [the same change](correcting_an_erased_charts_merge_erases_stranger.md). A former id that nobody had heard of gets no draft, and no trait is stored with it or with the time.

**What it costs.** The ledger keeps when an erased patient's chart last changed, if its hospital goes on sending it.

**The test.** `an_older_version_of_an_erased_chart_replaces_no_newer_one` in `crates/protocol/tests/leader/chart_versions.rs`.
