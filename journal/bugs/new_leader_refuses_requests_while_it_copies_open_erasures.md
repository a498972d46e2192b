# A new leader refuses requests while it copies open erasures

**Found by.** An outside test of large loads and floods.

**How it showed.** With 500,000 erasures waiting for a hospital that was away, the leader of three hubs was killed. Another took over at once, but requests got 503 for about ten seconds. The refusals said that too few keepers were saving, although they were.

**The cause,** as read from the code. [Every leader begins an era](../decisions/every-leader-begins-an-era.md), which copies every open erasure to the keepers again. No reply is released before a quorum has them all (`crates/hub-rules/src/recovery/keeping.rs`).

**It is open.** No fix has been tried. A new request should wait only for its own copy and for the start of the era.

**The test.** [Its script](../../tests/known_bugs/overload/new_leader_refuses_requests_while_it_copies_open_erasures.py) is an expected failure, which runs only [on demand](../../tests/known_bugs/README.md).
