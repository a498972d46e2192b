# `tamsin erase` warned of a try that had made no connection

**Found by** an independent test of clients.

**How it showed.** The command was run while the site was down, and was refused once it was up. It said that an earlier try might have been carried out. So did the Python client.

**The cause.** Both counted every failed try.

**The fix.** A try that made no connection does not count.

**The test.** `test_a_try_that_made_no_connection_casts_no_doubt_on_a_refusal` in `tests/test_gateway.py`, which was seen to fail.
