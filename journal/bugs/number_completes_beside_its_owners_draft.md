# A number's erasure completed while its owner's chart waited

**Who found it.** An independent test of the second fixes for charts and drafts left it as a lead.

**How it showed.** One list asked for a national number, and for a stranger who had that number by mistake. The stranger's chart contradicted the true owner's, so the number's erasure completed while the owner's chart waited in a draft.

**The cause.** The two requests became one person, whose charts were taken to say whose the number is.

**The fix.** If one call erases a number together with another identifier, and both were asked for, the other's charts rule out no carrier of the number (`crates/protocol/src/state/likely_matches.rs`).

**What it costs.** A list with a patient's chart and her own number also waits until a stranger's draft under that number is cancelled, as a request for the number alone does.

**The test.** `last_steps::a_number_waits_for_its_owners_chart_if_its_list_also_erases_a_stranger_who_carries_it` in `crates/protocol/tests/leader`.
