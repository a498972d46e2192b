# A bound on the work of judging charts

**The problem.** Limits counted a chart's ids, and not the work that they cause. [One call](../bugs/merged_charts_hang_every_hub.md) could make an entry that every hub needed minutes to apply, at every replay.

**The options.** Only the last was built.

| option | why it lost |
|---|---|
| Remember each number's carriers during a search. | It lowers the exponent for the known shape, and bounds no other. |
| Refuse charts that make too large a person. | A ledger that has such charts would still not open, and the reply would tell a feed what other hospitals carry. |
| Count the rows that a search reads, and give up. | Chosen. |

**How it works.** `state/effort.rs` hands a search a copy of the graph that reads as empty after so many rows. Every loop then ends without a check of its own, and the result is dropped.
A search has 200,000 rows at most. The searches of one step share 600,000 beyond their first 1,024 each. Rows are counted, and not time, so all hubs agree.
Requests and previews that find the shared part low wait for the next entry or answer, so their verdict never depends on their neighbours.

**What it costs.** A person whose search runs out is left in drafts. While an entry is applied nothing can wait, so there a search that runs out sets aside only the waiting
identifiers and those linked to them, and not the charts that numbers lead to. That also holds when an old entry of that size is replayed. A search that ran out only because of its neighbours [is now repeated](../bugs/charts_behind_many_drafts_stay_in_the_model.md).
