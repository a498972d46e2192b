# Owners chart under an unclaimed number erases him

**Who found it.** An independent test of the second fixes for charts and drafts.

**How it showed.** A clerk has mistyped Bob's national number on Anna's chart, and Anna is erased, and the number with her. Bob's hospital later files him under that number. An admin sends that chart, which rightly says that his earlier chart was merged into it. It differs from Anna's in sex and date of birth, and so does the earlier one. The call takes it for a chart of the erased patient, and erases Bob's stored records for good, with no draft. A number that the chart carries erases his chart at a third hospital in the same way.

**The cause, as its finder read it.** It breaks promise 38 and promise 67. The known issue about a mistyped number says that "The owner's charts stay". The cause is in `is_plain_match` (crates/protocol/src/state/crossing/mod.rs). It starts from the erased id without asking whether that is unclaimed, and never compares the new chart with the one for whose sake the id was erased. It would be right to leave a draft, or to refuse the chart with the 422 that a load under that number gets. Release d5d8d780 has it too.

**The fix.** An erased number that was only copied onto a chart stands for nobody until somebody asks for it. Whatever comes later under it or to it waits in a draft, unless it is a chart that names the number and agrees with the erased chart on the date of birth (`crates/protocol/src/state/unclaimed.rs`).
That also covers a late link to the number, and a late merge by it, which erased the owner in the same way. A chart under any other erased id leads only to drafts if it contradicts the erased charts with that id, as one does whose record number was given out again.

Refusing the chart with 422 would have stopped a whole export for one row.

**What it costs.** An officer must approve such a link or chart even if it is the erased patient's.

**The test.** The first four of `erased_charts` in `crates/protocol/tests/leader`.
