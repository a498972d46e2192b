# A long list got 202 before its line had a second copy

**Found by.** An outside test of backups, at 0718e156.

**How it showed.** A site without a mirror took a list of 50,000 over a narrow line, answered 202, and lost its disk. No copy had the list's case or its asker.

**The cause.** The reply waited three seconds for the deposit. After that a mark was enough, which only shows a loss.

**The fix.** A request or a decision waits for its deposit for as long as pieces get through, and otherwise gets 503.

Two cases still go without a second copy, and the status names both. One is a site whose quota for deposits is used up, since a token that only reads could otherwise stop all requests. The other is a site whose mirror has failed, which has chosen to keep its trail out of the ledger.

**The test.** `test_a_list_is_not_acknowledged_before_its_line_has_a_second_copy` in `tests/test_narrow_link.py`, which failed before the fix.

**The cost.** On a line of 0.8 Mbit/s, the 202 for 50,000 ids waits about eight seconds for the 0.8 MB of its line. On a wide line nothing changes.
