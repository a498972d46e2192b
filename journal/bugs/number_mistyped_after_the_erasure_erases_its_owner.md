# A number that was mistyped after the erasure had its owner erased

**Who found it.** An independent test of the third fixes for charts and drafts.

**How it showed.** A later export put a stranger's number on an erased patient's chart, and its sender approved that draft unseen. The stranger was erased as soon as his hospital linked his chart to his own number.

**The cause.** An approval is a request, so the number counted as asked for.

**The fix.** A copied number that came after its chart's erasure stays unclaimed when its draft is approved (`state/unclaimed.rs`). A later request for it by name leaves a remark, which claims it.

**What it costs.** The ledger cannot tell an officer's approval from an unseen one. After either, loads under that number get 422 and links to it wait, until somebody asks for it by name. A request by name that an earlier release took after such an approval must be sent again.

**The test.** `erased_charts::a_number_that_came_on_the_chart_after_its_erasure_is_unclaimed_too` in `crates/protocol/tests/leader`.
