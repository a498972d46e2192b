# Must a fence wait for every base?

**The problem.** A storm changes every hospital's base, and a site signs for the fence only once it serves the new version. So every base went to every site first, over the leader's one line.
That *round* is 1.6 MB at 40 hospitals, or 0.26 s at 50 Mbit/s. [At 400](../measurements/four-hundred-hospitals.md) it is 161 MB, or 1.3 s at 1 Gbit/s, of a storm that should take 2.

**The decision.** The fence still waits for every base, but the hubs that do not lead carry them. We built the rival, in which a site signs with only some bases, far enough to time it.
It is little quicker, and it costs small hospitals several points of AUROC meanwhile.

## Signing with only some bases

A site cannot measure what a subset costs it, so we measured that beforehand on the 30,309 real patients, with a quarter held out. Each hospital has patients of one of the two sources, and is judged on that source.
The largest is ten times the smallest. So 400 hospitals have about 15 to 145 stays each, and 40 have about 140 to 1,400. We judged ten or twelve hospitals of all sizes, on each of four splits.

    cargo run --release --example members -- subsets icu-a.parquet icu-b.parquet --hospitals 400,40 --seeds 1,2,3,4 --skew 10

| points of AUROC lost against the whole version: mean; worst | 400 hospitals | 40 |
|---|---|---|
| its own base and a quarter of the others, at random | 0.85; **2.10** | 2.79; **4.61** |
| half | 0.32; **1.13** | 1.75; **4.26** |
| three quarters | 0.12; 0.48 | 0.44; **1.46** |
| the quarter that chart most alike | 0.10; **1.97** | 0.75; **2.22** |
| the half that chart most alike | -0.01; 0.21 | 0.37; 0.96 |

With hospitals of equal size, the worst losses were 1.65, 0.97, 0.33, 1.65 and 0.08 among 400, and 5.42, 4.64, 0.66, 1.71 and 0.58 among 40.

**Only the most alike half keeps every hospital within a point, and a site cannot know which that is.** Likeness comes from the habits inside each sealed base, which no hub can read.
A site could go by the last version's, but those have seen the erased patients, so the choice of bases would owe something to them after the fence. And half is enough only because there are two sources.
A random subset needs over three quarters, which saves less than another hub's line does.

These hospitals are far smaller than a national network's would be, and large ones may lose little. We have no real records on which to show that.

The commit "Try signing with only some of the bases" has the prototype, and the next removes it. The leader pushes each site a quarter of the bases and the names of the rest, which follow some seconds later.
That flatters the design, since fetching would take another round trip. It was never run under faults.

## Letting the other hubs carry them

| option | verdict |
|---|---|
| The leader sends the round to the other hubs, which pass it on | Not built. Hubs know only each other's etcd ports, so every federation would need new settings, and perhaps its firewalls changed. |
| Each hub passes on every offer as it comes | Not built. Nothing would pace that, and sites would hold bases that no version has. |
| **Each site leaves its cover with every hub, and collects the others'** | Chosen. Sites are linked to all hubs already. A large version lists each cover's hash, in 46 bytes where it took 1,000. |

A hub's *shelf* is a cache by hash, outside its other rules, so it answers while the hub applies a storm's entry. Nobody need trust it, and no site ever serves a partial version because of it.

- **A cover that does not come.** The site gives the version up and names the covers that it has. The leader then sends the newest version with only the rest enclosed. We first planned to ask the leader for the missing ones,
  but it may have dropped them by then for a later erasure, so that needed this path anyway.
- **A hub that hangs** costs half a second once, and is not asked again until it has answered. A slow one gets twice as long as the other took, and half a second.
- **A head that overtakes.** On one link, no later low watermark can arrive before a version. Now one can, and the site may not install that version. After two such versions in a row, the leader encloses the covers.
- **When.** Collecting costs a round trip, so the leader lists only what would take its line 75 ms, and never under 512 KiB to all sites together. A single erasure at 400 hospitals is below that.
  Under 23 hospitals nothing is shelved at all. `list_covers_from_kib` in `hub.toml` overrides both.

## What each gained

These are switches in one release build, on a 32-core AMD EPYC VM that did nothing else. No prediction was refused, and no check failed.

    tamsin-lab bench --hubs 3 --rate 1000 --network regional --records 3M --singles 10 --scenarios single,storm,trickle

| 40 hospitals | the leader sends all | the other hubs carry | a quarter first |
|---|---|---|---|
| a storm of 5,000, s | 1.59, 1.21 | 1.17, 1.44 | 1.11 |
| from the leader in it, MB | 4.9, 4.9 | 3.4, 3.6 | 3.7 |
| packets lost in it | 240, 297 | 0, 0 | 0 |
| one erasure, median, ms | 362, 366 | 368, 356 | |
| 250 a second: median; p99, s | 1.40; 2.19 | 1.12; 2.01 | |
| from the leader in that, MB | 74 | 42 | |

**These runs show no gain in a storm's time at 40 hospitals, and both designs miss the aim of 0.8 s.** There are too few of them to show a tenth of a second. Listing from 200 kB on gave 1.25 s.
The round was only a third of the leader's bytes, and even a quarter of it left 1.1 s.

On hubs' lines of 10 Mbit/s, a round of 40 hospitals takes as long as one of 400 does on a gigabit. These runs alternated, with a debug build on a very busy machine, where up to 7% of the packets were late.

    tamsin-lab bench --hubs 3 --records 400k --storm 500 --rate 100 --arrivals 0 --network regional --hub-mbit 10 --scenarios storm

| | the leader sends all | the other hubs carry | a quarter first |
|---|---|---|---|
| the storm, s | 3.00, 3.75, 3.59 | 2.20, 2.03, **3.45** | 2.09, 2.61, 1.99 |
| from the leader, MB | 2.7, 2.7, 2.7 | 1.1, 1.7, **2.8** | 1.5, 1.7, 1.3 |
| AUROC lost at the one sample | 0.0 to 0.2 | 0.0 | 3.3 to 4.7 |

Where the other hubs carried the round, the storm was as quick as with a quarter of it, and lost nothing. **In the third run the leader listed nothing, and we have not traced why.**
The offers may have come in several versions that were each too small, or one quick version may have made the line seem wide.

**We have no run at 400 hospitals.** Both that we began were cut off by our own limit of 85 s. By arithmetic, the leader's round falls from 161 MB to 7.3, and each other hub sends 80 MB, which takes 0.64 s in place of 1.3.
The keepers' pages and the heads were another 29 to 38 MB, and this does not change them.

## Under faults

The seven chaos tests with three hubs passed, each in one run, on a machine with a load of 80 to 100. They have four hospitals, which list no covers.
So we also built a program that lists the covers of every version, and ran it with the faults and seeds of four of those tests: outages with `ridge` and with `mlp`, recoveries, and clean stops among removals. It broke no promise.

## Fewer bytes for each base

Zstandard makes a base of 795 bytes 712 to 744 among 40 real hospitals, and 534 to 547 among 400. Each cover has 200 bytes more, so that saves 5 to 26%, and a base's length would then tell the hubs something of its weights.
Sending differences is no use, since the noise is drawn anew for each version. Coarser weights would change the bits of models that are in use. We built none of these.

## What came after

The leader carried no share of a listed round, gave the list out in turns, and enclosed every base after a takeover. [Collecting ahead](collecting-bases-ahead.md) changed all three.
Members still come from the leader alone.

## Wrong guesses

- We expected a hundred bases of 400 to be plenty, since a prediction has only 32 seats. But a small hospital's base is mostly chance, and only the number of records behind the mean removes that.
- The benchmark took the hub that sent the most for the leader. It now asks.
