# How often should a version be published?

**The problem.** Every changed base goes to every site. At 40 hospitals one *round* of them is about 1.5 MB, or a quarter of a second at 50 Mbit/s. We counted the leader's messages by kind on a regional network,
once [versions carried only their changes](members-travel-apart.md) and nothing paced them.

| to the sites, in kB | a storm of 5,000, first 3 s | 250 erasures a second, 10 s |
|---|---|---|
| versions | 2,493 | 41,788 |
| pages of sealed copies | 1,573 | 978 |
| erasures, receipts and confirmations of attestations | 787 | 385 |
| replies | 741 | 496 |
| heads and leases | 165 | 463 |

So a storm was already under two rounds, and steady erasures filled the line with versions. Those ten seconds had 42 versions and only five fences.

**The decision.** The leader times each version until seven sites in eight have received it, and leaves the line free for as long again (`protocol/src/hub/pace.rs`).

| option | verdict |
|---|---|
| One version at a time, and a rest after each | By arithmetic, a storm's later holders would wait 100 to 200 ms for the rests after the earlier ones. Not built. |
| A rest for each hospital, by the delay of its own version | Small versions show no delay until the line is full. Not built. |
| **Rounds** | Chosen. Each hospital has one offer taken at once, and the rest is taken before its next. A storm waits for nothing. |

An offer that no erasure waits for goes in portions of about 25 ms, on an eighth of the line. An attestation no longer hurries a newer offer into a version, unless the last offer lacked shards.

The code now calls these rounds *turns*. A *round* is [a storm's](collecting-bases-ahead.md), which waits only for the last version as wide as its own.

**A second cause.** A site signed only the newest head. One whose link was a version behind had always heard of a later watermark already, so it did not sign. It now signs the newest head whose watermark it has left.

**What they gained.** The two changes were measured only together. No prediction was refused.

| | before, at load 126 to 144, once | after, on a quiet machine, three runs | aim |
|---|---|---|---|
| storm, complete | 2.25 s | 1.62, 1.44, 1.42 s | 1.0 s |
| from the leader, in that whole run | 13.7 MB | 11.2 MB | 5 MB |
| 250 a second, median | 3.8 s | 1.32, 1.43, 1.36 s | |
| 250 a second, p99 | 6.5 s | 1.88, 2.83, 2.20 s | 1 s |
| from the leader, in that whole run | 120 MB | 78 to 79 MB | |

The columns are no pair: the machines differ, and other changes landed between them. The paired runs of the earlier commit gave no figures, because each passed the 70 s that we had allowed it.
On machines at load 224 to 764, the new code took 2.8 and 4.4 s for the storm, and had a p99 of 2.6 and 8.8 s. We have no figure for 2,500 a second.

**What stands between this and the aim.** At 250 a second every base changes in every round. With half the line, an erasure can wait 520 ms for its round, 260 for that to cross, and about 300 for the writes.
That is over a second, so the aim needs smaller bases, or the other hubs' lines. A whole run's bytes include the benchmark's own set-up and checks.

**The cost.** New records take some seconds to be served on such a network. A busy processor looks like a narrow line, and slows the pace too.

## Wrong guesses

A test with a model of the line showed each of these.

- We took the quickest version for the round trip. The first version was a whole round, so the line seemed infinitely wide, and new records took three quarters of it.
- We let that estimate creep up with every version. Under steady load it then swallowed the queue. Only tiny versions raise it now.
- We timed only the sites that were sent a version at once. Those that skipped it went uncounted, and versions took 57% of the line.
