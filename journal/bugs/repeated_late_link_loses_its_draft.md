# After a lost ledger, a repeated late link was no longer a draft where it was repeated

**How it showed.** [The check of the promises](../reviews/checking-the-promises.md) counted it with seed 61502. One hospital sent a link to an erased patient, and a second sent the same link.
Both listed the draft. After the ledger was rolled back, the second did not. Seed 62002 found a relative: both sent the link while neither end was erased, and the draft that came of it later was listed only at the first.

**The cause.** A repetition wrote only `Event::ShowDrafts`, which the sealed copies do not hold, and only if the link was waiting already.

**The fix.** The ledger notes on the pair each further site that sends a list, whether or not it waits (`Remark::Repeated`). Remarks are in the receipts and the sealed copies, and a draft is filed at all its senders whenever it arises.

**The tests.** `copies::a_draft_outlives_the_ledger_at_every_site_that_sent_its_link` and `drafts::a_link_that_becomes_a_draft_later_is_one_at_every_site_that_had_sent_it`, in `crates/protocol/tests/leader`.

**What it cost.** The first time that a second hospital sends a link, that is written to the ledger, and the pair is copied to the members again. Its later repetitions still write nothing. So send a shared index through one site, not through all.
