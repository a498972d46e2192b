# How can a site be welcomed without its roster?

## The problem

Every session begins by setting the site's disk against its whole roster. That is how an old, emptied or damaged disk is found out. [A welcome already left out](../measurements/a-change-of-leader.md) the buckets that a running site expected,
but that only saved bytes. By reading the code, four costs remained for a hospital of 1M to 2.5M patients:

- The leader looked up and hashed every patient to learn which buckets agreed. That is half a second to three seconds for each million, in one step, and a leader that is silent for a second is deposed.
- A site that had restarted expected nothing, and was sent 69 MB for each million. That is 11 s at 50 Mbit/s.
- The site sealed every checksum again for its hello, which took 512 kB.
- It then rebuilt its roster's trie and judged every patient again, even if only the link had broken.

## Options

| option | why not, or why |
|---|---|
| The leader sends what changed since the site's head. | It trusts the disk to be as new as its head. A disk that is restored in part, or damaged, would pass. |
| One digest for the whole roster. | A crash in the middle of a load, or one refused load, would cost the whole roster at each start. |
| Digests of buckets, with each erasure's state in them. | A leader is most often lost in a storm, and 2,000 erasures in flight spoil 39% of 4,096 buckets. |
| The site gets the leader's digests and asks for buckets. | It copes with a storm, but adds two round trips whenever anything differs. |
| **Digests of buckets that an erasure in flight does not spoil.** | Chosen. It takes one round trip, as before. |

A digest is the exclusive or of 64-bit hashes, so either side updates it in constant time. It says of a patient only "held, with this seal" or "erased", and the welcome lists the erasures that the site owes.
The site has heard of those up to some point. So the leader keeps each owed patient's last seal, and tries every such point for each bucket. That costs one hash for each owed erasure.
The patients of a load under way are named in the hello and left out of the digests, since the site cannot know whether the ledger took them.

We first meant to update the ledger's digests when an erasure is accepted. By estimate that adds 45 ms to a storm of 50,000. The sweep that frees erased patients' rows later does it instead, and a welcome corrects for the rows that are not swept yet.

A wrong expectation still only costs time. A site with an empty disk gets its roster in parts, and asks for each. The leader then compares once more, which finds whatever changed between the parts.

After a broken link, the site still passes over its whole disk and its whole roster, but only to find the patients for whom they differ. Only those are judged again.
To check that this changes nothing, we ran all the simulator's tests with a build that also judged everyone at each such welcome and compared the two results. They never differed.

## What it gained

`cargo run --example welcome 1000000` gave these times of one thread, in a debug build on a busy machine, before the hub's state moved into a database:

| | leader | its longest step | site | bytes |
|---|---|---|---|---|
| before, in every case | over 548 ms | the same | about 7.7 s | 0.5 MB, or 69 MB after a restart |
| after a broken link | 0.3 ms | 0.3 ms | 0.27 s | 34 kB |
| the same, with 2,000 erasures that it has not heard of | 13 ms | 13 ms | 0.33 s | 68 kB |
| after a restart | 0.3 ms | 0.3 ms | 7.8 s | 34 kB |
| with an empty disk | 369 ms | 42 ms | 7.5 s | 69 MB |

Parts had 50,000 patients then. They have 10,000 now, since a lookup in the database can take ten times as long. The first row was not run on the old code. Its times are those of the same work in the new: looking up the whole roster, without the hashing, and judging every patient.

## What stays

- A process still judges every patient at its first welcome, and builds its roster's trie.
- A site that crashes in the middle of a load cannot name that load's patients, so each of them spoils a bucket. A load of 500 costs an eighth of the roster.
- The owed erasures go in one message, however many they are.
