# How can two releases run side by side?

Until 6881317d, each message began with its format's number, and a node dropped any link with another. An older hub stopped at the first event that it did not know, and called the ledger malformed.
So each upgrade stopped predictions everywhere.

**Links.** Each end offers its formats by ALPN, which costs no round trip. But a failed ALPN handshake tells the client nothing about the server. So both also offer a last choice,
under which they exchange two bytes and hang up. Each can then name both releases' formats. A hello of our own would have done the same, for a round trip on every link.

**The ledger.** Hubs already exchange a status through etcd, so that carries the newest *vocabulary* of events that each reads. The leader writes a new one only when every hub is up and reads it, since a hub that is down may return with any release.
We considered counting the variants of `Event`, which needs no upkeep. That would miss a new variant inside an old event, such as a new kind of proposal.

This release has one format and one vocabulary, so the tests make up the next ones. Nothing was timed. The first real trial is the next release, which must also keep speaking format 8.
