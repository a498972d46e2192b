# A match that was erased by name hid the chart beyond it

**Who found it.** An independent test of the latest fixes for charts.

**How it showed.** Feeds had linked three hospitals' charts in a chain, by two numbers. The first erasure waited for its draft. An officer erased the second chart by name, and the first erasure became complete while the third hospital still had the patient.

**The cause.** Beyond a draft, an erasure waited for the erased identifiers, but not for the drafts that those had left.

**The fix.** It now follows such a chain to its end, and a decision anywhere on the chain has it judged again.

**The test.** The last of `last_steps` in `crates/protocol/tests/leader`. It was not run without the fix, but the finder's script failed before and passed after.
