# A request had one copy of its line once the trail's quota was used up

**Found by** an outside test of the operator's tools, as a lead.

**How it showed.** Searches used up a site's quota for deposits. A request then got 202, and the site lost `data/`. The erasure stood and a gap was marked, but the request's case and asker were gone.

**The cause.** Events are deposited in order, and a site whose quota was used up confirmed requests without a deposit.

**The fix.** The lines of requests, decisions and declarations then go ahead of the rest, and the quota for requests pays for them. If that is used up too, the call gets 503.
Such a deposit leaves the ledger with a prefix that no trail has, so that a site which is restored from a backup also takes the line back.

**What else was weighed.** Answering 503 was one line, but any officer's searches could then have stopped every request at that hospital. Paying for the whole backlog from the quota for requests would have let them use that up too.

**The test** is `a_request_has_its_second_copy_although_the_trails_quota_is_used_up`.

**The cost.** Until the backlog is deposited, each start of that site reads all its deposits, and requests get 503 meanwhile. With the default reserve that is many gigabytes.

**What the fix missed.** An outside test lost the ledger in that state, and then the site's disk. The site did not send earlier lines ahead again. Its next request now takes along all those since the site started. Older ones wait for the quota, since years of them could use up the one for requests. [Its script](../../tests/known_bugs/fixed/recovery_leaves_requests_with_one_copy_over_quota.py) is now a test.

**A dead mirror** still leaves a request with one copy, and the status says so. A hospital sets a mirror so that no event leaves it, and one bad disk of two must not stop its requests.
