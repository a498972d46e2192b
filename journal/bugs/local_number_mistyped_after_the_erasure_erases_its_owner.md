# A record number that was mistyped after the erasure had its owner erased

**Who found it.** An independent test of the latest fixes for charts.

**How it showed.** An erased chart gained one of its hospital's own record numbers by mistake, and lost it again. The owner's records under that number were dropped as suppressed, and a link to it erased his chart at another hospital.

**The cause.** A hospital's own number never counted as merely copied onto a chart.

**The fix.** It does if it came after the chart's erasure, or if the chart has taken it back. Loads under it then get 422, and links to it wait for an officer, until somebody asks for it by name.

**What it costs.** A table is refused for such a number even if the records are the erased patient's.

**The test.** The last of `erased_charts` in `crates/protocol/tests/leader`. It was not run without the fix, but the finder's script failed before and passed after.
