# The owner of a number asked, and his linked chart was not erased

**Who found it.** An independent test of the new rules for drafts.

**How it showed.** A woman was erased under a man's number by mistake. His hospital linked his chart to the number, and that draft was rightly cancelled. His own request for the number was then `complete`, with no draft.

**The cause.** [A repeated request](owner_of_number_asks_and_is_not_erased.md) opened the cancelled drafts of charts that carry the number, but the ledger had no way to find cancelled links.

**The fix.** It now indexes the pairs that a cancellation has parted. A request opens those drafts again if the number may have been erased for somebody else: an erased chart carried it, or it held no records and a link gave it to an erased id of another system.
The cancelled list stays cancelled, so a feed that sends it again changes nothing.

**What else was weighed.** Opening every cancelled link of any erased id would set a stranger aside again whenever a request for a record number is repeated.

**What it costs.** A repeated request for such a number puts the same question again.

**The test.** `draft_ids::a_request_for_a_number_asks_again_about_a_chart_whose_link_to_it_was_cancelled` in `crates/protocol/tests/leader`.
