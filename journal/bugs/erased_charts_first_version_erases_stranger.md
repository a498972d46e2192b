# An erased chart that nothing could contradict erased a stranger

**Who found it.** A second reading of the fix for [a chart that follows its erasure](chart_that_follows_its_erasure_is_never_contradicted.md).

**How it showed.** Anna is erased before her hospital has sent a chart with her date of birth. Her id is then given to Bob, or her chart is overwritten with his. It comes with his national number and his date of birth.
His chart at another hospital was erased with no draft, whether it had come before that version or after it.

**The cause.** Whatever came after an erasure was approved in its sender's name, unless one of a growing list of doubts applied. Four rounds of tests each found cases that the list lacked. Here the ledger held nothing that could have raised a doubt.

**The fix.** `crates/protocol/src/state/plain_matches.rs` now lists the four things that may be approved unseen, and everything else waits for an officer. An erased chart's new number is erased only if nothing hangs on it, and its date of birth confirms no later chart.
Its new merge is followed only to a patient of its own hospital. The first traits that it states are kept even if it has no number, so that they can contradict such a merge.

We considered drafts for all that an erased chart says. Then each export that follows a registry's list would give an officer a draft for every patient on that list, although it would erase no records.

**What it costs.** If a patient is erased before their hospital has sent the number that leads to their other charts, an officer must approve those charts. They are out of the model meanwhile. The ledger also keeps the tags of an erased patient's first chart.

**What was left.** Links and merges of a reused id were still followed. They have [a page of their own](erased_id_is_given_to_a_stranger.md).

**The tests.** `plain_matches` in `crates/protocol/tests/leader`.
