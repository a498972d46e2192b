# Looking up one erasure many times could kill a site

**How it showed.** One patient was asked for 16 times, under long references. Four calls of `/v1/erasures/find` that named the patient 50,000 times each aborted a site that had 2 GiB to spare.

**The cause.** Each id took 128 bytes of room, and its part of the reply had up to 16 requests with their references. `lookup` and `preview` show the same.

**The fix.** The three routes count those texts before they build the reply, and take room for them. Over 64 MiB gets 413.

**The test.** `bounds::a_reply_that_references_make_enormous_is_refused_and_its_parts_are_not`.

**The cost.** The requests are read twice. A list of 50,000 that was sent over a dozen times, each under a new reference, may have to be looked up in parts.
