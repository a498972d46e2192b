# An erasure took a chart that its preview had not shown

**Who found it.** An independent test of the rules for drafts, with random families of charts.

**How it showed.** A data feed had linked a chart to a number under which another hospital held records. The preview showed two charts, and the erasure also took a third at that hospital. With other links it took less than was shown.

**The cause.** The leader first holds back a feed's doubtful links, and then judges the charts without them. A preview judged the charts with those links still standing.

**The fix.** A preview holds back the same links on a copy of the graph. Reviews of drafts are previews, so they agree too.

**The test.** `strangers::a_preview_judges_the_charts_without_the_links_that_the_erasure_holds_back` in `crates/protocol/tests/leader`.
