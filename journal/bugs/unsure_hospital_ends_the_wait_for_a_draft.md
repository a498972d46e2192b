# Unsure hospital ends the wait for a draft

**Who found it.** An independent test of the second fixes for charts and drafts.

**How it showed.** Anna's erasure stays `fenced`, since a chart at another hospital has her national number, states no date of birth, and waits in a draft. That hospital then loses its disk together with the ledger, and the federation is recovered before its backup is put back. The erasure becomes `complete` although nobody has decided the draft or written anything off. The backup is restored, and the records that may be hers are stored again, beside a completion that never changes. The status does name the hospital in `unsure_sites`.

**The cause, as its finder read it.** It breaks promise 5 ("Such an erasure stays `fenced` until somebody decides"). The cause is `is_stored` in crates/protocol/src/state/last_steps.rs. It asks only the rosters, and an unsure hospital's roster is empty. `Hold::UnsureHospital` covers only an erasure that has found nobody. It would be right that a draft's chart counts as stored while a member is unsure, until that has restored its records or written them off. Release d5d8d780 holds no erasure open for a draft.

**The fix.** While a hospital cannot say whom it has lost, whatever waits in a draft counts as stored. The erasures that this holds are judged again once no hospital is unsure.

**What it costs.** Meanwhile a draft under which nobody ever had records keeps its erasure open too, until it is decided.

**The test.** `last_steps::a_drafts_chart_counts_as_stored_while_a_hospital_cannot_say_whom_it_lost` in `crates/protocol/tests/leader`. The simulator's `AheadOfDraft` now demands this wait.
