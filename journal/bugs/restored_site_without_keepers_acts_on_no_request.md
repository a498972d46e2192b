# A restored site without keepers acted on no request

**Found by.** An independent reading of the promises, where it stood as an exception to promise 73.

**How it shows.** Two of three hospitals are down. The third sends a link and a request, and is then restored. Its next request gets 503, and is not carried out either. That did not happen when the link had been confirmed a moment before the others went down.

**The cause.** A restored site [first compares its trail with the ledger](withdrawal_that_the_trail_remembers_is_dropped.md), and the answers to that wait for the keepers.

**The fix.** If the comparison is held up, the site shows the hubs only its withdrawals, charts and links, and then lets requests through. It reads the ledger's mark by a question that waits for no keeper, and the replies to those calls no longer wait for them either.

That is safe, because no client hears those replies. The calls go on counting as lost until the keepers have saved a later mark or deposit, and a request gets its 202 only after the whole comparison. Skipping the comparison could have erased a stranger.

**The cost.** Requests wait about five seconds after such a start, until the first reply has been withheld.

**The test.** `test_a_restored_site_acts_on_a_request_without_the_keepers_but_heeds_its_trail` in `tests/test_restored_trails.py`. It failed before the fix.
