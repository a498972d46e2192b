# A restart undid a write-off

**Who found it.** The test that compares [eventful folders](../decisions/folders-with-a-past.md) with what their own release answered.

**How it showed.** A hospital lost its disk, and wrote one patient off while another's records were still to come. After a restart it named the first as missing again. Release 6881317d does not, and d5d8d780 does.

**The cause.** The file `recovery-log/losses` was rewritten only after a welcome, or when the whole alarm ended. A loss on that file counts until a frame accounts for it, and a patient who is wholly written off has no frame.

**The fix.** The site takes such a patient off the file when it tells the ledger of the write-off, which is before that is confirmed.

**What else was weighed.** Rewriting it with every load of a missing patient would make a large resend quadratic.

**The cost.** Each write-off writes that file once. An earlier release's file [has its own rule](upgrade_revives_a_loss_that_was_written_off.md).

**The test.** `tests/test_write_off.py`, which fails without the fix.
