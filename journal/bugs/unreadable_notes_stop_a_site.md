# Notes that could not be read kept a site from starting

**How it showed.** While a block of `recovery-log/notes` gave an I/O error, the site refused to start, and erasures of its patients waited for it. The same went for the folder's other files,
and a bad block among its sealed copies stopped a site in the middle of a recovery.

**Cause.** Each file had one copy. Skipping the block was no answer: the notes say whom the site has enrolled and which requests it has seen, and without them it would vouch for a recovered ledger that lacks those.

**Fix.** Each file of the recovery log has a spare beside it, which is written and synced with it (`site/src/paired_file.rs`). A block that cannot be read is read from the spare, and a start
replaces the file that had it. So the site remembers all that it did before, and the protocol needs no new state. A spare that cannot be kept up, as on a full disk, is deleted, and made again at the next start.

**Test.** `a_file_that_cannot_be_read_keeps_no_site_from_starting_and_costs_it_no_memory` and `notes_that_become_unreadable_while_the_site_runs_are_all_recalled` in `crates/site`, with real I/O errors. Both fail if the spare is never read.

**Cost.** The folder takes twice the room, each durable save syncs twice as many files, and a start compares each pair. The first start on an earlier release's folder makes the spares.

**What is left to an operator.** If no copy of a block can be read, the site still refuses to start rather than claim less than it confirmed. So it does for records that have no mirror, since it cannot tell whose they are.
[The runbook](../../docs/guides/runbooks.md#a-sites-disk-has-bad-blocks) has the way out of both.
