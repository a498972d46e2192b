# When should a storm's bases cross the lines?

**The problem.** In a storm at 400 hospitals every site needs 400 new bases before it signs, which is 160 MB in all. [On the cluster](../measurements/ten-storms-in-a-row.md), 1.4 to 1.9 s passed from the median offer to the last signature, in a storm of 3.9 s.
The logs showed four causes.

- No base moved until a version listed it, although nine holders in ten had offered within 0.15 s.
- The offers went into four to seven versions, and a site collected one only after the last.
- The leader gave the lists out in turns, so that the other hubs' queues would not overflow. It gave out none while it applied five or six entries of attestations.
- Two lines carried 79 MB each, which takes 0.63 s. After the leader's death one line carried 156 MB.

**The limit.** The leader's line has about 25 MB of other work in a storm. So each of three lines of 1 Gbit/s must carry 62 MB, which takes 0.5 s from the first offer. Two lines need 0.74 s.

**The decision.** The sites fetch the bases while the holders still work, from all hubs, and the leader's thread has no part in that.

## How it works

1. **The leader begins a *round*** if a quarter of the hospitals owe a new base, and that much is worth listing. It names the holders to all sites, right behind its orders (`hub-rules/src/round.rs`).
2. **Each holder marks its first clean cover** when it leaves that on the shelves. No other cover can be had without the start of its digest. So a round costs at most one cover for each holder, and the maker decides which.
3. **Each site asks every hub for one portion at a time,** of 24 kB, or 12 kB from the leader (`site-rules/src/shelves.rs`). To 400 sites that is 10 MB, or twice what a line holds at 40 ms. So no hub needs turns or timers, and a quick line takes more of the work.
   What one hub lacks or is late with, another is asked for. This goes on while no hub leads.
4. **The leader makes one version.** It waits for all the offers, but for the last eighth only as long again as the others took, and never for more than a second.
   A round gives every hospital a new turn, so it waits for no [pace](the-pace-of-versions.md) but that of the last version as wide as its own.
5. **The version lists the marked covers,** and encloses the few that were replaced meanwhile. A site uses a cover only once a version in the ledger lists it, as before.

**What a site may keep.** A marked cover is clean of the round's erasures, but it may have seen a patient who is erased a moment later. Before each version that does not end the round, the leader therefore names the holders again, without those whose slots have moved on.
A site drops all that it has collected before it signs for a version that came without this word. It also drops it when it has no lease, and after a quarter of a lease (`site-rules/src/ahead.rs`). The simulator knows whom each base has seen, and checks this after every step.

## Options

| option | verdict |
|---|---|
| The leader passes on each offer's digest as it comes | Not built. Its thread is busiest just then, and the digests would cross its line twice. |
| The hubs push each cover to every site | Not built. Each hub would need a window, a queue for every site and timers for dead ones. Asking for portions gives all that for nothing. |
| A site may ask for any cover that is clean through some entry | Not built. It could then fetch every offer that the pace keeps out of the versions, which makes differencing easier. |
| An equal share for the leader's line | Not built. By arithmetic its best share is 37 MB. It carried 33, and the ledger's writes would wait behind more. |
| Drop the collected covers at the next version, whatever it has | Not built. Beside a trickle of single erasures, nearly every round has such a version in it. |
| **A round, as above** | Chosen. |

## What each change gains

| commit | change | gain |
|---|---|---|
| 87013dd6 | Portions from all hubs, no turns, and a first version that lists | The busiest line carries 63 MB where it had 79. |
| 28b0e6d0 | The round | One version where there were four to seven. |
| d43b0109 | A second hub is asked for a late portion | With 64 hospitals on hubs' lines of 30 Mbit/s, over a tenth of the sites had signed 0.2 s after the median, probably for a lost packet. In the test, a portion that takes 400 ms costs 180. |
| 47d47821 | A short version goes right behind a list | A late holder's version raises the watermark, so the sites cannot install the storm's. They no longer ask for the next one, which saves a round trip and a wait for the leader's thread. |
| 42cc9013 | Signatures are checked as the covers come | 400 checks of 50 µs leave the path from the last cover to the signature. |
| 26ad5c20 | A version lists 8 bytes of each digest, and one digest over all, and is compressed | The list was 18 kB for each site, or 7 MB in one burst. In four storms of ten it reached over a tenth of the sites 0.2 to 0.4 s late, perhaps for lost packets. By arithmetic it is now 5 kB. If the one digest differs, the site gives the version up and is sent the right covers. |

With the first three, and the other work of that day, five storms at 400 hospitals and 1.6M identifiers took **1.8 to 2.4 s, where they had taken 3.6 to 5.1.** The sites had 95% of the covers 0.52 s after they heard of the round, against a limit of 0.50.
From the median offer to the last signature took 0.72 to 0.87 s in four of the storms. It took 1.24 s in one, in which the host took half the cores of one machine. Those runs did not alternate, and the last three changes were not in them. At the full size, ten storms took 2.3 to 3.6 s.

## A leader that dies in the storm

With the same three changes that storm took 5.15 s, where it had taken 7.8 to 10 at the full size. Its log showed three more things, which we mended but have not timed. A second such storm, at the full size and without those mends, took 4.67 s.

| commit | what the log showed | change |
|---|---|---|
| 9c20ddb9 | The sites fetched 233 MB. The list was sent again before the new leader's first version, and that version ended the round, which cost 0.5 s. | Only a version with most of the offers ends a round early. |
| f3cbfc41 | One offer was published after the storm's fence, which cost 0.35 s. We suppose that its holder's turn had gone to an earlier offer. | An offer that the round outdates uses no turn. |
| 96410ec4 | Hellos and lists of what the sites hold came as 15 MB in 0.2 s, and then 13 MB of keys. Each burst stretched a write of the ledger from 0.05 s to about 0.25, probably by a lost packet. | Sites leave their keyrings with the other hubs beforehand, and name what they hold in 16 bytes. That leaves 10 MB. |

If the storm is in the ledger already, each welcome lists what its holder owes. The leader counted each such erasure like a row on the disk, at 30 µs, so 65,000 took eight writes. They take 3 µs each, and now two writes (14201329).

## A trickle of loads and erasures

About ten a second cost the leader 7 MB/s at 400 hospitals. Most of that cannot go. Each erasure sends its holder's base to every site, which is 0.55 MB, and brings back 400 signatures, which the fence's entry of 41 kB must have.
Versions for new records alone can go, and the wait between them now grows with the hospitals, from a quarter of a second at 100 to a second at 400 (10b1af09). In the test, 100 hospitals get 21 in five seconds, and 200 get 11.
Heads are 0.75 MB/s, because one goes with each lease. We left them, since the heads that sites have saved are how a lost ledger is noticed.

## What still stands in the way

- The covers are at the limit of three lines. Only shorter bases or more lines would help, and the round grows with the square of the hospitals.
- The largest stretch is now the slowest sites, on machines whose host takes their cores. At the full size the last offer came 0.45 s after the median, and the last signature 0.4 s. Fourteen late holders once made six more versions.
- A portion does not shrink on a narrow line. With 64 hospitals on 30 Mbit/s, 4% of the packets were lost in a storm.
- A single hub has no shelves, and still sends a storm's bases in turns.

## Wrong guesses

- We first let a new leader's first version end any round, since that version waits for every site's offer. But those can be offers from before the storm.
- We expected the welcomes of a storm's holders to need threads. A profile showed that they take 0.14 s for 50,000, and that the keepers' pages took the rest of those steps.
- We expected the simulator to give up as many versions as before. The leader's shelf now stands in for the others, so it has a new fault in which a cover reaches no shelf.
