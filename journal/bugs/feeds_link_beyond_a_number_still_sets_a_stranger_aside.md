# A feed's link beyond a crossed number still set a stranger aside

**Who found it.** An independent test of the third fixes for charts and drafts.

**How it showed.** A draft's chart matched another hospital's, which a feed had wrongly linked to a third hospital's patient. The review left him out, but his records left the model.

**The cause.** The search for the charts behind a draft ignored the links at which its crossing would stop.

**The fix.** It stops at them, as a preview does, except while a recovery lacks a hospital (`state/crossing/mod.rs`).

**The test.** `limited::a_feeds_link_beyond_a_crossed_number_sets_nobody_aside_until_an_index_repeats_it` in `crates/protocol/tests/leader`.
