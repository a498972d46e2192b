# Strangers' messages filled a hub's memory

**How it showed.** Thirty-two hellos of 2 MiB from unknown keys took gigabytes of a hub's memory.

**Cause.** A record takes two bytes on the wire and about 200 in memory, and a message is parsed before its signatures can be checked. A
member's messages could swell in the same way, from eight times the size.

**Fix.** The parser charges every element of every list its size in memory (`node/src/wire/bounded.rs`). An envelope may take eight times
its bytes, and at most twice the limit on envelopes: 4 MiB for a stranger and 32 MiB for a member. The same attack now takes 67 MB, which is
the bytes that were sent. The security guide said 256 bytes where the code allowed 2 MiB, which a newcomer's hello needs.

**Test.** `wire::a_message_that_would_swell_in_memory_is_refused_and_the_largest_honest_one_is_not`.

**Cost.** None in format. A member can still make a hub hold 512 MiB of sealed parts on each of its links, but only by sending them.
