# An unsaved erasure cleared an old certificate

**Found by.** An independent test of the fixes to hubs and keepers.

**How it showed.** A complete erasure named a draft. With the keepers down, a request for the drafted chart got 503, and the old certificate then said that nothing of the person was left. The ledger was lost, and the chart came back.

**The cause.** [Our own fix](one_refused_request_withholds_old_certificates.md) let a status out if it named no draft now, and never asked what had ended the draft.

**The fix.** A status goes out at once only if every word on links is saved, and every erasure that links can reach from it is complete and saved (`protocol/src/state/keepers.rs`).

**The cost.** One unsaved link or withdrawal makes every status wait again, and so does a person with 64 linked identifiers.

**The test.** `an_old_status_does_not_show_that_an_unsaved_erasure_has_ended_its_draft`.
