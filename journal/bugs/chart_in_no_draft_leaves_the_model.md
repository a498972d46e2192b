# A chart that no draft showed left the model

**Who found it.** An independent test of recorded histories under faults.

**How it showed.** A number waited in a draft. Two charts that carried it were set aside, though approving erased neither.

**The cause.** Every carrier of a waiting number was set aside.

**The fix.** From the second vocabulary on, only what the approval would erase is set aside.

**What else was weighed.** Showing those charts in the draft would have made it show more than it erases.

**What it costs.** Such a carrier stays in the model until the number is approved, which gives it a draft.

**The test.** `strangers::the_carriers_of_a_waiting_number_stay_in_the_model_if_its_draft_spares_them` in `crates/protocol/tests/leader`.
