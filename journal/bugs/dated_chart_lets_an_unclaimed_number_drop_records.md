# A dated chart let the records under a mistyped number be dropped

**Who found it.** An independent test of the second fixes for charts and drafts. Two fixes had met.

**How it showed.** A number was erased only for being on a patient's chart. Its true owner's hospital sent his chart with a time, and then his records, which got 200 and were dropped.

**The cause.** The hubs [keep the time](older_version_of_erased_chart_erases_stranger.md) of a chart whose id is erased, and any chart under the number made it count as the erased patient's own.

**The fix.** A chart of which only the time is kept claims nothing, so the load gets 422 and says what to do.

**What it costs.** A chart from before the erasure that stated nothing at all is treated alike.

**The test.** `a_dated_chart_under_an_erased_number_does_not_claim_it` in `crates/protocol/tests/leader/chart_versions.rs`.
