# What holds up a first list of millions, and a national index?

Both aims are missed. A first list of 4M should take two minutes, with other erasures within 2 s meanwhile, and linking should take 100,000 ids a second.

## How it was measured

Three hubs and eight sites ran on one idle machine with 32 cores, 40 ms apart, with sites on 50 Mbit/s and hubs on 1 Gbit/s. Each site held 3,200 patients. Two sites each erased a held patient, waited half a second, and did so again.
`tamsin link` sent 30,000 persons of three ids. `tamsin erase --file` then sent 200,000 ids, among them those persons and 24,000 held patients. The old and the new code ran in turn. The first run of the old code gave no result, for a reason that we did not find.

| | before | after |
|---|---|---|
| linking 90,000 ids | 8.8 and 8.7 s | 3.0, 2.3 and 2.7 s |
| the leader's thread for that | 1.2 and 1.1 s | 1.0, 0.7 and 0.9 s |
| the slowest other erasure meanwhile | 0.5 s | 1.5 to 1.9 s |
| erasing 200,000 ids | 26.7 and 25.8 s | 22.4, 18.2 and 20.2 s |
| the slowest other erasure meanwhile, at another site | 0.9 s | 1.5 to 2.2 s |
| the same at the sending site | 2.4 and 2.8 s | 2.0 to 2.5 s |

With the new code, 1.5M ids in pairs took 40 s, which is 37,000 a second, and other erasures took up to 3 s. A first list of 4M, with six calls under way, had not ended after about four minutes.

## The changes

They were measured only together, and together with the database's reading ahead. What each gained by itself is not known.

- `tamsin link` sent 781 persons at a time and waited for each reply. It now sends 5,000 pairs in a request. The runs above had six requests under way. Since that held up other erasures, there are now three, which was not measured.
- A site had three calls of 5,000 erasures under way, instead of one. **This is left out,** and commit 03d9d071 has its code. The leader put all three in one entry, during which it renews no lease, and a test of that bound failed. Other erasures also waited twice as long.
  So the table's gain for erasing cannot be claimed for the code that stays.
- A site without a mirror deposits its trail in pieces of 128 kB, one for each ledger write. A list's 16 bytes for each id outran that, so every other reply at that site waited its full 3 s for the deposit.
  Pieces now have 510 kB for as long as they are taken quickly. Taking such a piece back needs a link of about 0.6 Mbit/s.
- An identifier's neighbours are one row of the database, so that its filters answer for an identifier that has none. The leader also asks far less often whether the ends of a new link are erased.

We also wrote a change by which a registry's `registry_joined` event points to its request, and does not repeat the patients. It would halve a first list's 128 MB in the trail. It was part of the unfinished run of 4M, and is left out, since its gain was not shown.

## What we guessed wrong, and what stands in the way

We took round trips for the limit of a long list, and expected three calls at once to make it nearly three times as fast. It gained a quarter. The leader's thread took about 45 µs for each of those requests, and the leader sent 700 bytes for each.
We did not split those bytes by kind, nor find what the leader waited for during the other half of the time.

On loopback, with one hub and four sites on a busy machine and before these changes, one run of a first list of 4M took 120 s. Nearly all its ids were unknown. Erasures at another site took at most 0.6 s meanwhile, and those at the sending site 3 s.
That site's memory peaked at 1.2 GB. The leader's thread ran for 87 s. In a profile of a list of 1M, about a third of that thread's samples were in finding rows,
in `Map::find` and `List::at`. The next steps are to keep a list's newest rows in an array, and to answer a list's calls without making a status for each request.
The next list of 4M, with 25,000 new ids and 10,000 gone, took 13 s. Nearly all of that was at the site, and the leader's thread ran for 0.8 s.

Linking 1.5M ids cost the leader's thread 26 µs for each link, so pairs cannot pass 77,000 ids a second until that falls. Nothing was run near 60M ids. `tamsin link` reads its whole file into memory, and a site keeps a tag of each link that it has sent.
