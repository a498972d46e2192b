# A new leader counted complete erasures as open

**Found by.** An independent test of the fixes to hubs and keepers.

**How it showed.** With two of three hospitals down, the leading hub died. Under the next one, `/v1/network` said that no erasure had ever been complete.

**The cause.** [Our own fix](unsaved_erasure_is_counted_and_logged.md) took a saved size above zero for a quorum's word, but a leader assumes that size before it has heard anybody.

**The fix.** A leader leaves completions out of its counts only once a quorum of the keepers has caught up with it (`protocol/src/hub/recovery/keeping.rs`).

**The cost.** None.

**The test.** `a_new_leader_that_hears_no_quorum_counts_no_complete_erasure_as_open`.
