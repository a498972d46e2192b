# Unreadable copies aborted a keeper

**Found by.** An independent test of the journal's and the documents' own admissions.

**How it showed.** A keeper's disk could read neither its `copies` nor their spare. When a lost ledger was recovered, the site died with a panic that named no file.

**The cause.** The thread that reads them back had no way to report a failure, and stopped the site so that it would not vouch.

**The fix.** The failure ends the session without a vouch, and the site's `trouble` names the file (`site/src/log_writer.rs`). The site tries again with each new session.

**What else was weighed.** Skipping what cannot be read would end the recovery without an operator. But the fault may pass, and this keeper may have the only copy of a request. Leaving it out with `--without` applies [the rule that knows when that is safe](recovery_without_one_of_two_denies_its_request.md).

**The cost.** The recovery waits until the disk reads again, or an operator leaves that hospital out.

**The test.** `a_site_that_cannot_read_its_copies_says_so_and_does_not_vouch`.
