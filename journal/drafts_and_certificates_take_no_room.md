# Many calls for drafts or certificates overwhelmed a site

**Found by.** Our own examination of the replies that [had no examined bound](what-bounds-a-request.md).

**How it showed.** When 300 callers listed drafts of 49,000 links at once, every one got 503. A site with 250 MiB to spare dropped its connection when 16 replies of 32 certificates were left unread. A token that may only read can send either call.

**The cause.** These calls took room only for what the caller had sent. But each list fetches every waiting link, and a certificate grows with the hospitals and the person's identifiers. At two hospitals, it had 19 kB for one identifier and 965 kB for 64.

**The fix.** Listing the drafts takes room for their links, and opening or deciding a list takes room for its patients. Calls that only refresh the site's copy of the links share one fetch. A call for certificates takes room for as much evidence as the last one had, and for the true size before it writes any.

**What else was weighed.** Fewer places would have refused many small calls for the sake of a few large ones. Pages would have changed the reply that clients know.

**The cost, and what is left.** Large calls take turns, and get 503 after 20 s or if the site lacks the memory. Room is first taken by the last known size, so the first calls after a sudden growth fetch their links or evidence before they have room for them. The identifiers that other links add to a listed draft are not counted.

**The tests.** `test_many_who_list_many_drafts_at_once_take_turns` and `test_large_certificates_that_nobody_reads_do_not_kill_the_site`. Both were seen to fail without the fix.
