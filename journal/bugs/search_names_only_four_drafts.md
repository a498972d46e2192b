# A search named only four drafts

**Who found it.** An independent test of leads from a review of the design.

**How it showed.** Of a patient's six drafts four were named, with no sign of the others.

**The cause.** `state/previews.rs` cut the list at four.

**The fix.** Up to 256 are named. A receipt, status or search with that many has `has_more_drafts`, and a certificate's explanation says so.

**What else was weighed.** Naming all would let a lookup of one placeholder's erasures grow with the square of their number.

**What it costs.** Longer replies where many drafts wait.

**The test.** `strangers::a_status_and_a_preview_name_the_drafts_of_all_the_carriers` in `crates/protocol/tests/leader`.
