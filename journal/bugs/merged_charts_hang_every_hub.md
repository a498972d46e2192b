# Merged charts hung every hub

**Who found it.** An independent test of access and stress.

**How it showed.** Twelve groups of 63 charts, each merged with all the others, made one erasure take every hub over seven minutes, also after a restart.

**The cause.** Applying the entry judged each waiting chart, at 63 to the fourth power reads for a group.

**The fix.** [Every search has a bound](../decisions/bounding-the-search-of-charts.md), and one that runs out leaves drafts.

**What else was weighed.** See that page.

**What it costs.** Such a group needs an officer.

**The test.** `tangles::a_search_that_runs_out_leaves_drafts_as_its_preview_said` in `crates/protocol/tests/leader`.
