# `tamsin load` exited with 0 when a correction needed a time

**Found by** an outside test of the clients, as a lead.

**How it showed.** A table without `--as-of` corrected values that a dated load had sent. The site rightly left them out, and the command said so, but a nightly job saw only success.

**The cause.** The command did not read `stays_needing_as_of`.

**The fix.** It exits with 4 if any stay is in that list. It still exits with 0 if the site knows the rows to be older, or if they are of a removed stay, since every resend of an old table has such rows.

**The test** is `test_a_load_without_a_time_changes_nothing_that_a_dated_load_wrote`.
