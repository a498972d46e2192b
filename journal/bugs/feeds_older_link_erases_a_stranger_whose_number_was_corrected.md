# A feed's older link erased a stranger once his number was corrected

**Who found it.** An outside test of persons, on release 0718e156.

**How it showed.** Bob had Anna's number by a feed's link and on his chart, whose date of birth kept him from being erased. Correcting the chart made her request erase him. A feed's link also outweighed a contradiction that was known under another number.

**The cause.** A chart that had lost a number fell back on the feed's link, which states no date of birth. Two charts were compared only under the number that was being crossed.

**The fix.** A chart's own word on a number comes before a feed's link. Two charts are compared under every number that they share, and two that state traits which cannot be compared do not agree.

**The test.** `small_histories` in `crates/hub-rules`, and `a_contradiction_under_another_number_outweighs_a_feeds_link` in the leader's tests.

**What it costs.** A hospital that sends dates of birth on its charts, and national numbers only as a feed's links, gets drafts where another hospital has the number on a chart.
