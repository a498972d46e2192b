# Large persons

**The problem.** Every limit on a call counted the pseudonyms in it. With links, one pseudonym stands for up to 64 identifiers and
2,016 links, and asking again costs no quota. A reader who had not written the code tried that against the scripted leader
(`crates/protocol/tests/leader/large_persons.rs`).

One run each, in the test profile, on a 32-core Xeon that other work kept fully busy. Read the ratios, not the times.

| | before | after |
|---|---|---|
| preview and status of one 64-identifier person, named 50,000 times | 13 s | 15 ms |
| applying one attestation for 750 such persons, which every hub does | 15 s | 0.2 s |
| counting the backlog while they are open | 540 ms | 30 ms |
| receipts that one write sends for 1,000 calls of one pseudonym each | 2,080,000 | under 50,000 |
| messages to every other site for one write of 1,000 withdrawals | 1,001 | 2 |

**What changed.** Work is done once for each person, not for each identifier. A call's share of an entry counts the links that it
reaches. Receipts that a site does not read count towards cutting it off, except those ahead of a welcome, which must all arrive.
The lists in `Person` events count towards an entry's size and the sender's quota, since each late link lists the earlier identifiers
again. Drafts are indexed by site; listing them had walked every late link ever made.

**What is left.** One call still costs in proportion to the links that it reaches. Repeating the erasure of 600 persons with 1.2 million
links, about a day's quota, took 1.8 s, and a welcome that gave them all back took 3.2 s. Sending only a spanning tree of each person's
links would cut the first, but leaves fewer copies of the other links. A budget of the leader's time for each site would bound how
often it happens, and not how long it takes. Neither is done.

**Found on the way.** Asking by name for an identifier that had gone with its person wrote a second request, not marked as linked.
A verifier takes such a request for a whole person, so a cheating hub could have certified that identifier alone.
