# Many calls for drafts or certificates overwhelmed a site

**Found by.** Our own examination of the replies that [had no examined bound](../decisions/what-bounds-a-request.md).

**How it showed.** When 300 callers listed drafts of 49,000 links at once, every one got 503. A site with 250 MiB to spare dropped its connection when 16 replies of 32 certificates were left unread. A token that may only read can send either call.

**The cause.** These calls took room only for what the caller had sent. But each list fetches every waiting link, and a certificate grows with the hospitals and the person's identifiers. At two hospitals, it had 19 kB for one identifier and 965 kB for 64.

**The fix.** Listing the drafts takes room for their links, and opening or deciding a list takes room for its patients. A call for certificates takes room for as much evidence as the last one had, and for the true size before it writes any.

**What else was weighed.** Fewer places would have refused many small calls for the sake of a few large ones. Pages would have changed the reply that clients know.

**The cost, and what is left.** Large calls take turns, and get 503 after 20 s or if the site lacks the memory.

**The first lists of drafts** took room by the last known size, so after a restart or a sudden growth each fetched its links before it had room for them. Then 300 callers all got 503. Now one task fetches the links for everybody (`api/src/fetches.rs`), and a caller copies them only once it has room. A list waits for a fetch that began after it, so it can wait for two. [The script](../../tests/known_bugs/fixed/first_lists_of_drafts_fetch_before_they_have_room.py) failed until then.

That script's callers came close to their limit of 90 s, and passed it on a busy machine. The hub spent about 90% of its time on finding bridges, and read each person's links anew for each of its 32 waiting identifiers.
A preview now keeps the last person that it has read. Side by side on 32 cores at a load of about 90, the lists then took 47 s, while the earlier program timed out. The script is unchanged.

The identifiers that other links add to a listed draft are not counted. We wrote that, and dropped it since we could not show a fault: a site with 300 MiB to spare outlasted 300 callers, with 1,500 drafts of 30 identifiers each.

**The first calls for certificates** did make such a site drop its connections, when 64 of them fetched 32 large ones each before any size was known. A call now keeps only about twice as much evidence as it has room for. If there is more, it lets go of all of it, waits for room and fetches it again.

**The tests.** `test_many_who_list_many_drafts_at_once_take_turns` and `test_large_certificates_that_nobody_reads_do_not_kill_the_site`. Both were seen to fail without the fix, as was `test_the_first_calls_for_large_certificates_do_not_kill_the_site`.
