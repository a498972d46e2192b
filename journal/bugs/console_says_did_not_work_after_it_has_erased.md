# The console said that a list had failed, after it was erased

**Found by.** An outside test of the clients and connectors.

**How it showed.** The connection broke while the receipts for 3,000 patients arrived. The console said "That did not work", although all were accepted.

**The cause.** Only a failure before the reply's head counted as unconfirmed. Each caller read the body by itself.

**The fix.** The one function that calls the site reads the whole reply, so a failure at any point leaves the same doubt.

**The test.** `test_a_reply_that_breaks_off_leaves_the_erasure_in_doubt` in `tests/test_console_erasing.py`.

**What it costs.** Nothing.
