# A recovery returned a draft's chart to the model

**Who found it.** Two independent tests, one of drafts and one of recoveries.

**How it showed.** Approving a draft would have erased two charts, and both were set aside. After a lost ledger the draft came back, and one of them was trained on again.

**The cause.** While a roster is unknown any number may be held, so a draft reaches less far. The drafts were judged during the halt, and never again.

**The fix.** Every waiting draft is judged again, [a bounded number in each entry](charts_behind_many_drafts_stay_in_the_model.md), once no hospital is lacking. The same happens when a system is declared, since that too changes what a number leads to.

**What it costs.** While a recovery goes on without a hospital, a draft sets aside only the little that approving it would erase then.

**The test.** `postponed_drafts::a_draft_is_judged_again_once_a_recovery_has_every_roster_back` in `crates/protocol/tests/leader`.
