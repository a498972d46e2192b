# A list in one call, with one receipt for 64 requests

**The problem.** A storm of 50,000 at 40 hospitals took 6.4 s, against a floor of 0.6. Nearly all the rest is work for each id, done one step after another. The aim is 1.5 s.
This page is about the way from the site's call to the leader, the keepers and back. **The aim is missed,** and the last section has the design for what is left.

## The profile

We logged each step of the leader and of the asking site, and sampled both with `perf`. The run had three hubs on 1 Gbit/s, and eight sites 40 ms apart on 50 Mbit/s, with 3M records. The list was forced into one call.
It ran on eight cores of a busy machine, and each of so few holders had 8,000 patients to subtract. So the proportions count, and not the seconds.

| s | step |
|---|---|
| 0.19 | The site has noted the list in its trail, and makes the call. |
| 0.44 | The leader has it: 1.2 MB, on a link that TCP has yet to fill. |
| 0.55 | The entry is built. |
| 1.09 | It is written and applied, and the holders are told. |
| 1.51 | The first pages are sealed, and the asker's receipts and statuses are made. |
| 1.99 | The asker has its receipts: 1.46 MB, though compressed. Taking them in holds its driver for 94 ms. |
| 2.24 | It has written them, at 112 bytes each, to three files. Its first pages as a keeper have waited behind them, on the link and at the disk. |
| 2.63 | A quorum has saved the requests, and the site hears so. |
| 1.9 to 4.9 | Attestations arrive. Each entry of them holds the leader for 60 to 200 ms, with its pages. |
| 5.15 | The last fence is applied. |

- The leader's thread was in a step for 3.9 of those 5.2 s, and had a core for 2.6 s. `List::at` took 17% of that, `Map::find` 23%, and the other searches of the tables 8%. Hashing, compressing and sealing together took under 3%.
- The leader sent 22 MB of pages, which is 3.2 MB for each keeper or 64 bytes for each erasure. A copy costs about 17 bytes, so **each erasure was copied nearly four times:** when accepted, purged, fenced and complete.
- Everything else that it sent was small: 1.9 MB to holders, 1.5 MB of receipts and 0.4 MB of versions.

## What we changed

**One call for a list.** A site used to cut a list into calls of 5,000 unless the federation had 80 hospitals or more. Each call waited for the keepers, and had every holder offer a new base.
There were three reasons for short calls, and each needed an answer.

| why calls were short | what stands in its place |
|---|---|
| A long call ran out of its 8 s on a narrow link. So after any failure, calls were short for an hour, which made the next storm slow too. | A list has 8 s for each 5,000 ids, as its ten calls had. It keeps that time only while grants of a lease show that a quorum of hubs is there. Likewise the leader waits 5 s for each 5,000, while a quorum of the keepers goes on saving pages. A dead quorum is reported as soon as before. |
| Its receipts were one message of 1.5 MB. On 0.5 Mbit/s that takes nearly a lease, and the news of a fence cannot overtake it. | The receipts now take a few kilobytes. |
| The leader renews no lease during a step. | This stays: with a lease under 15 s, calls are still short. Other requests can now wait behind one long entry in a small federation too, as they did in a large one. |

We also considered trying the long call first, and short ones after a failure, within one request. But the short calls would queue behind the long one on the same narrow link, so the request would fail every time. That is why the hour had existed.

A run of orders now names its requester once, so the call has 0.8 MB instead of 1.2. **Our first version counted those bytes at the leader too,** which let a flooding site queue more calls. It also had a longest list fill an entry, so that another site's request waited for the next. The test of floods failed, and the leader now counts a list as it always has.

**One receipt for 64 requests.** The requests of a list differ only in their pseudonyms, which the asker has. So the leader sends *stubs*: what they share, their places in the call, and one tag over that and the pseudonyms.

| option | why it was or was not chosen |
|---|---|
| Send only each request's tag. | It needs no new record on disk, but still takes 0.6 MB on the link and 5.6 MB in each file. |
| Send a key, from which the site derives the tags. | A removed hospital could then make a receipt for anybody. |
| Give the asker the keepers' sealed copy. | It takes 0.85 MB, and the site could not tell that it has these requests already when a job sends them every night. |
| One receipt for the whole list. | One damaged byte would cost all 50,000. Reading a long record's parts also costs the square of their number. |
| **One for each 64.** | Chosen. A request takes about 20 bytes on disk instead of 112. Damage costs about what a bad block cost before. |

A site remembers each request of a list by a hash of its own, so a list that comes again in another order adds nothing. Requests that take linked identifiers along keep their single receipts, because those must come back after their links and with their person.
Earlier releases' receipts are read and given back as they were. The ledger has no new event.

**`List::at` needs no search.** By the profile, a storm asks for each erasure's row over a hundred times, and each time searched a B-tree. The newest rows now also lie in an array, and reach the map only when the tables are saved or counted. What is stored has not changed.

**The recovery log's copies are synced at once.** We suspected that the twin beside the trail was synced in turn, and had made a storm [a quarter slower](../measurements/what-the-redesigns-cost.md). **That guess was wrong:** the twin had its own thread.
But the *spare* was synced after its file, and a page waits for up to three files. Now it has a thread too. The twin does add half to the bytes written, which the shorter receipts more than give back.

## What it gained

Both commits were built for release and took turns on an idle VM with 32 cores, three times each, with three hubs and 40 hospitals. No run is left out, and none broke a promise or refused a prediction.

    tamsin-lab bench --hubs 3 --rate 1000 --network regional --hub-mbit 1000 --records 8M --storm 50000 --scenarios storm
    tamsin-lab bench --hubs 3 --records 2M --scenarios single,storm

| p99 in ms, runs 1, 2, 3 | before | after |
|---|---|---|
| **regional, 50,000: complete** | 6,723, 6,719, 6,929 | **4,294, 4,047, 4,265** |
| acknowledged | 5,120, 5,548, 5,604 | 2,446, 2,265, 2,088 |
| fenced | 5,453, 5,827, 5,907 | 3,324, 3,095, 3,224 |
| the leader's megabytes | 52, 55, 53 | 34, 33, 32 |
| **loads beside it** | 1,367, 1,445, 1,397 | **3,057, 2,094, 2,566** |
| **loopback, 5,000: complete** | 456, 433, 463 | 493, 436, 497 |
| acknowledged | 269, 245, 281 | 240, 207, 240 |
| one erasure: median | 40, 37, 41 | 40, 37, 42 |
| acknowledged | 34, 30, 35 | 26, 27, 30 |

- The long storm takes 37% less, and is acknowledged in under half the time.
- **Loads beside it wait nearly twice as long.** They queue behind one long entry, and their heads behind the keepers' long pages, where they used to pass between ten short ones. We took the trade, since the storm is the main job, and the first two items below shorten both.
- **The storm on loopback is no faster,** and was slower in each pair of runs, by 1 to 8%. It was one call already. Its acknowledgement comes 14% sooner, so the time lies after that. We have not found where.
- A second passes between the fence and the client's hearing of the completion, as it did before. That is the last copy to the keepers, and the reply.

**The four changes were timed only together,** for want of a quiet machine. An earlier experiment with one call alone took 5.0 to 5.6 s, so about half of the gain is probably that.
The earlier acknowledgement of one erasure can hardly come from anything but the syncs. What the stubs and the array each gain in time is not known.

## A wrong answer that the reading found

The copy of an erasure that is complete has none of its steps, since those follow with its completion. A storm can complete before its last fences are sealed, and its completions then fall into later stretches.
A lookup that reported the fence was released once a quorum had that bare copy. Had the ledger been lost in that moment, the erasure would have come back unfenced, and then shown another time for its fence. The simulator's lists are too short for two stretches.

Our first test passed on the old code, because quick keepers fetch several stretches in one page. With 50,000 erasures and slow keepers it failed.
Now, when the leader seals a stretch that ends before the history does, each reply that rests on it also waits for the completions so far (`Confirmations::note_sealed`).
Doing so for every stretch would be simpler, but under steady load it would cost many replies another round trip to the keepers. A stretch that reaches the end has its completions with it.
The figures above are from before this fix, and the one of the flood.

## What is left

In the order in which the profile would take them. None is built.

1. **Do not copy a step that the completion has overtaken.** A purge or a fence adds the erasure to the keepers' history again. If it is complete by the time that stretch is sealed, the copy is a bare request that says nothing new, and still costs 17 bytes.
   Marking such changes in `Erasures::changes` would spare each keeper up to half of a storm's bytes, and those lie ahead of the completions for which the client waits.
2. **Copies that name a list, and not its pseudonyms.** A step or a completion of a list would be one account, a bitmap over the list's first copy, and a few bits for each holder: about 60 kB instead of 850.
   **A new leader's accounts would shrink in the same way.** Today it [copies every open erasure again](every-leader-begins-an-era.md) before it reports a step, which is one more of the four copies.
   The difficulty is that a sealed copy now stands alone. One that refers to another is useless if damage has taken the first, or if the two return in different calls or from different histories. So a keeper must count it only while it has both, as `Frame::relies_on` does for a history that begins again.
3. **Take each step for a run of erasures.** A list's erasures lie side by side in the state, and nearly all have no links, drafts or earlier accounts. They fall into a few classes by their holders. Making one status and one account for each class would remove most of the leader's work on pages and replies.
   The classes must be defined by the fields that a status reads, and a test must compare both ways, or a new field will be missed.
4. **Attestations as bitmaps** over the erasures that the holder was sent. They take 16 bytes for each holding, 1 MB in all, from 40 sites at once. The bytes matter less than the leader's search for each pseudonym.
   A certificate proves its attestation by a Merkle path over the pseudonyms, so the ledger would have to rebuild that list. This gains least and changes the most.
