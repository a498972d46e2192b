# Slow clients give way

**The problem.** A body was given room for the length that it *declared*, and kept it as long as a byte came every 30 s.
Two uploads that declared 48 MiB each kept out every erasure request over 64 KiB, for good. The same shape was in five
more places: a lane's count of requests, replies that nobody reads, the HTTPS listener, a hub's pending handshakes, and
its 64 places for strangers. The last three needed no token at all.

| option | why not, or why |
|---|---|
| A deadline for each request | Long enough for 64 MiB on a poor link is minutes, and the sender just starts again. |
| A minimum rate, always | Turns away a slow hospital link when the site has nothing else to do. |
| Room as bytes arrive, from one pool | A dripper then holds nothing, but two large bodies can each hold half and wait for the other. |
| **Room as bytes arrive, with a reserve; a minimum rate only under contention** | The reserve fits any one body, so somebody always finishes. Whoever bursts and then drips is cut off once another request waits. |

Only the last was built. The lane's 96 MiB are now 32 shared and 64 in reserve. A listener never makes a newcomer
wait: it closes the stalest connection of the larger group, strangers or known peers. Closing strangers first looks
right and is not, since among idle known peers each newcomer would evict the one before, in mid-handshake.

**What it cost.** Of bodies over 12 MiB a lane holds one at a time, and of the 8 MiB ones that `tamsin load` sends, at
most four or five where it held eleven. We have not measured what that does to several loaders at one site.

The tests are in `crates/tamsin/tests/federation/slow_clients.rs`.
