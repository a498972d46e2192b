# A chart that a draft showed stayed in the model

**Who found it.** An independent test of the core under faults.

**How it showed.** A corrected date of birth brought a chart into a draft, but it was not set aside.

**The cause.** A draft was judged again only if one of its own identifiers changed.

**The fix.** A change has every draft within two pairs of it judged again, which covers the other carriers of its numbers and their links.

**What else was weighed.** A table of all that each search has read would be exact, but has a row for every carrier of every draft.

**What it costs.** Hubs read a few more rows for each link and enrolment while drafts wait. A change that is further away is still missed.

**The test.** `strangers::a_chart_is_set_aside_exactly_while_a_draft_would_erase_it` in `crates/protocol/tests/leader`.
