# A long withdrawal said that parted ids were still linked

**Found by.** An outside test of the clients and connectors.

**How it showed.** A file of 26,000 links had three that joined one person, at its two ends. All were withdrawn, yet the command exited with 4, and Python returned the first row as still linked.

**The cause.** Both clients kept each part's reply, which knew nothing of the later parts.

**The fix.** Once all parts are sent, both send again those that had a row which was still linked, and report the second reply.

**The test.** `test_a_withdrawal_in_parts_names_only_the_rows_that_are_linked_at_its_end` in `tests/test_whole_calls.py`.

**What it costs.** Those parts are in the audit trail twice.
