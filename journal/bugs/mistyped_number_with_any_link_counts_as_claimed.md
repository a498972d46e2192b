# A mistyped number with any link counted as the erased patient's

**Who found it.** An independent test of the third fixes for charts and drafts.

**How it showed.** An index had linked a stranger's number to his enterprise id, and neither had records. An erasure took both by way of a typing error. The stranger was erased as soon as his hospital linked his chart to the number.

**The cause.** A number was unclaimed only if every erased neighbour had copied it, and the enterprise id had not.

**The fix.** The erased identifiers that links join to the number are judged together. All are unclaimed unless one was held, was asked for or is a chart (`state/unclaimed.rs`).

**What it costs.** Loads under those linked ids also get 422, until somebody asks for one of them.

**The test.** `erased_charts::a_link_to_what_was_erased_only_by_way_of_a_copied_number_claims_neither` in `crates/protocol/tests/leader`.
