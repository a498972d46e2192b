# After a lost ledger, a repeated late link is no longer a draft where it was repeated

**This is open.** We have not tried to fix it.

**How it showed.** [The check of the promises](checking-the-promises.md) counted it once, with seed 61502. One hospital sent a link to an erased patient, and a second sent the same link.
Both listed the draft. After the ledger was rolled back, the second did not. The link was not lost: the first sender and the site that took the erasure still listed it, and the erasure's status still named it.

**Cause.** A repetition writes only `Event::ShowDrafts`, and the sealed copies from which the members rebuild a ledger do not hold that event.

**What to do.** Decide the draft at one of the other two sites, or send the link again.

**Test.** `copies::a_draft_outlives_the_ledger_at_every_site_that_sent_its_link` in `crates/protocol/tests/leader` is expected to fail.
