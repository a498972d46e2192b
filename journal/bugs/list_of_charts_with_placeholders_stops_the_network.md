# A list of charts with placeholders stopped the network

**Who found it.** An independent test of the new rules for drafts.

**How it showed.** A feed sent 1,000 charts with the same 48 numbers. A list of 200 of them then kept the leader busy for so long that other hospitals' erasures and predictions got 503.

**The cause.** The ledger had begun to keep 1,024 carriers of a number. Each order read them all to find who needs a draft, and nothing counted that work.

**The fix.** The carriers of a placeholder count against the 50,000 identifiers of one call, so such a list goes in many entries.

**What it costs.** Such a list takes more round trips.

**The test.** `tangles::one_entry_takes_only_some_of_a_list_of_charts_that_share_a_placeholder` in `crates/protocol/tests/leader`.
