# Notes that cannot be read keep a site from starting (open)

**How it shows.** While a block of `recovery-log/notes` gives an I/O error, the site refuses to start and names the folder. Erasures of its patients are fenced, and wait for it.

**Cause.** The site reads the whole file at its start, and takes any error as fatal.

**Why it is open.** Skipping the block is a few lines, but turns a fault that may pass into a wrong answer. The notes say whom the site has enrolled and which requests it has seen, and without
them it would vouch for a recovered ledger that lacks those. A sound fix lets the site run and purge, but vouch for nothing until it has read them. That is a new state in the protocol, and was not tried.

**Meanwhile.** Starting again is enough if the fault passes. Otherwise [the runbook](../docs/guides/runbooks.md#a-sites-disk-has-bad-blocks) copies the file around its bad blocks.

**Test.** `notes_that_cannot_be_read_do_not_keep_a_site_from_starting` in `crates/site`, which is expected to fail. It gives a real I/O error to the read that a start makes.
