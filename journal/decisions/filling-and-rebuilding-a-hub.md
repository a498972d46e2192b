# How does a hub take sixty million patients, and take them again when it is emptied?

**The problem.** Enrolling ran at 82,000 patients a second and fell to 48,000 by 3M. Linking ran at 40,000 and fell to 28,000. Other erasures waited for up to 6 s behind either.
An emptied hub repeats that work from its ledger, which took 36 minutes at 60M and wrote 193 GB. All that time the federation is one fault from stopping.

**The choice.** The same rows and the same digests, made with less work on the hub's one leading thread. A rebuild is still a replay, so it needs no new trust.
[The measurements](../measurements/national-size.md) set the result against each target. An emptied hub has since come to [copy a database](catching-up.md).

The figures on this page come from a 32-core machine under a load of 35 to 130, in single runs. Trust their processor time and their bytes, and not their clock.
"Replay" is `tamsin-lab history --identifiers 10M --requests 600k --batch 1000`. "Filling" is the second million of `scripts/fill-federation.py`, in an earlier form that sent Parquet.

## What each step gained

| | leading thread, filling 1M patients | the same, 1M links | leading thread, replay | written, replay |
|---|---|---|---|---|
| 0718e156 | 30.3 s | 53.0 s | 160 s | 12.6 GB |
| 1. a roster grows once, on eight threads; links are read ahead | 7.5 s | 53.0 s | not run | not run |
| 2. holders change in sorted batches; idle tails shrink | not run | 38.4 s, with no patients enrolled | 34 s | 10.8 GB |
| 3. recent answers are kept by their keys; a replay merges less | 2.8 s | 24.6 s | 33 s | 4.2 GB |

The work has mostly moved, and not vanished. The whole hub took 43.6 s of processor time for the million patients before, and 25.9 s after. The replay took 327 s and then 274 s.

**1. A roster grows once.** Each new pseudonym costs about fifty hashes and two or three scattered rows. The leader did that twice, to check the site's commitment and again to apply the entry, and so did the site.
Now whoever checks holds on to the result, and the roster uses it if its root and the list are still the same. The roster has only a weak reference, so a refused call leaves nothing behind.
A long list is divided among subtrees for the database's threads. If it touches much of the roster, each subtree is scanned instead of searched.

**2. Holders change in batches.** An enrolment and its confirmation searched the table of holders about ten times for each patient, each time through the rows that are not saved. Now threads work out each patient's new row and fingerprint, and the leading thread only inserts them, in order.
A table's last rows stay in memory, and every save copied them. For the holders that was a million rows, of which at 60M one read in sixty gains anything. A tail now shrinks when under a quarter of a large save falls in it.
In a replay, the next page of the ledger is also read while this one is applied.

**3. Recent answers.** Each look among them encoded its key into a new vector, and followed a pointer to compare it. They are now kept by the key itself.

## How much should a replay merge?

After step 2 the thread that merges the database's files was the busiest single thread, and its share grows with the size. We fed `lsm-tree` a model of the saves of 60M identifiers at 1:20, and counted the bytes. The saves themselves are 21 GB.

| commits merged at once; ratio of levels; size of a file | written | runs that a read looks into, on average |
|---|---|---|
| 4; 10; 32 MB, as before, where the real hub wrote 193 GB | 158 GB | 4.3 |
| 4; 4; 32 MB | 159 GB | 5.1 |
| 8; 4; 32 MB | 125 GB | 6.6 |
| 8; 8; 128 MB | 128 GB | 5.4 |
| 16; 4; 64 MB | 88 GB | 9.6 |
| **24; 4; 32 MB** | 73 GB | 13.8 |
| 32; 4; 32 MB | 66 GB | 17.3 |

More runs slow every read, and a storm is made of reads. So only a hub that has not yet caught up since its start merges lazily, and it makes up for that in the background afterwards.
In the replay of 10M this cut the merging from 48 s to 16 s of one thread, and raised the reading from 122 s to 183 s, which eight threads share.

## How long does an erasure wait behind a load?

An entry was bounded by its 2 MB, which is 130,000 enrolments and several seconds of the leader. An erasure needs three entries. Now an entry takes no more loads or links once it has the work of 24,000 enrolments (since replaced by [budgets of work](the-leaders-turns-and-budgets.md)).
Other calls still go in, and a hospital that was passed over goes first in the next entry. A hospital's calls keep their order, so those that have an erasure behind them are not held back. One call is never divided, so a call of 50,000 still takes an entry to itself.

## Options that we did not build

| option | why not |
|---|---|
| Copy a peer's database and archive | It is the only way to four minutes. But the ledger's root covers entries and not rows, and one missing row of a roster completes an erasure early. It needs a digest of the state that two hubs agree on, a channel between hubs, and tests that kill both ends at every step. We had no time to test that well. |
| Take each roster's root from the site's commitment in a replay, and build the trie once at the end | It would save nearly all the hashing and most of the rows. But a commitment that a leader of any release let through unchecked would change the ledger's root on one hub only. |
| Buckets of 64 pseudonyms | By our arithmetic a load of 6,000 into 180,000 rewrites about half the rows, but 1.6 times the bytes, and hashes three times as much. |
| Merge in tiers | `lsm-tree` does not export the types that a strategy of our own needs. |

## Wrong guesses

- We expected reading links' rows ahead to double their rate. The leader had indeed done so only while some erasure was unresolved. But the leading thread gained nothing, since at 2M links its time goes to missed caches in memory, and not to the database.
- We took the replay for the whole cost of an emptied hub, because `tamsin-lab history` starts with the archive on the disk. With hubs 40 ms apart, fetching that archive is slower still, at 1.7 MB a second.
  It comes through etcd in pages of 2 MB, one at a time, with several round trips for each (`ledger/src/etcd/catch_up.rs`). A fill now writes faster than that, so a hub that falls behind stays behind until the fill ends. This is the first thing to change.
- We expected a smaller ratio between the levels to cut the writing. By itself it changed nothing.

## What stands between this and its floor

- **A link still takes about 25 µs of the leading thread.** It is looked up in the table of neighbours about ten times, by the judging, the limit on a person's size and the applying, each in the order of the request.
- **A replay applies one event at a time,** so its threads wait while rows are inserted, and the other way round.

## A site

A site has three copies of each patient's holding in memory, and 96 of each copy's bytes were checksums of lost records, which nearly nobody has. They are now kept apart, and stored as before.
With 500,000 patients the site's peak fell from 835 MB to 676 MB while loading, and from 1,216 MB to 860 MB in a restart. Part of the latter is the scan of the store, which no longer keeps a list and a path for each frame.

That scan also checks eight segments side by side. It gained little here, where each patient has one record: a restart took 11.8 s of the processor before and 10.0 s after.
Its time is spread thinly over the scan, the file of confirmations, and the comparison with the ledger's roster, each of which goes through every patient on one thread.

**Loading.** A third of a loading site's processor time went to merging and hashing each patient's records, under the one lock that lets a portion be written. A portion's patients are distinct, so the site's `threads` now share them.
One site took 6M records from four clients at 124,000 rows a second before and at 179,000 after, under loads of 107 and 131.
