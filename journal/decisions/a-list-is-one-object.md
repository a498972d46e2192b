# A list is one object at the site that takes it

**The problem.** To know that a list of 50,000 was done, a client took 50,000 receipts, sent their ids back, and took 50,000 statuses. The site that was asked spent 2.3 core-seconds on one such list.
A profile put 43% of that site's time in `Taken::numbers_of`, even with the statuses gone. It read its scratch files one id at a time and in no order, so each id cost a block.

## Where a list lives

| option | for | against |
|---|---|---|
| A list in the ledger, with its own state | Any site could answer, and a wait would send no ids. | It needs an event, a sealed copy and a way back after a lost ledger. A stored state can also disagree with the erasures. |
| A new line in the trail, with a random id | It is easy to explain. | A retry needs a key from the client to get the same id. |
| **The id is a hash of the request's own line** | Nothing new is stored, and a retry gets the same id. The list comes back with the trail. | Only that site knows it, and each look sends the ids to the leader. |

We chose the third, and built only that. The id is a hash of the asker, the reference and the pseudonyms in order (`office/src/sent_lists.rs`). So every request is a list, and so is a draft.
The status is counted afresh from one lookup (`api/src/routes/erasure_lists.rs`). A list therefore cannot be ahead of an erasure, whatever a ledger loses.
Only `reach` had to be stored, in the request's line, because a second count finds everybody erased.

The new route and the old share `asking::take`, so limits, drafts and checks cannot differ. The console keeps the old route up to 5,000 rows, since one lookup then gives it every row.

## What each change gains

These are core-seconds of the asking site for 50,000 ids, from the request to its completion, in three lists one after another. They come from a debug build (`opt-level = 1`) with three sites and one hub.
The machine had a load over 100, so its wall times say nothing and are left out. Nobody held the ids.

| | receipts and statuses | one list |
|---|---|---|
| reads in the order sent | 2.34, 2.02, 2.80 | 1.35, 1.00, 1.90 |
| reads in the order of the files | 1.68, 1.42, 1.83 | **0.63, 0.73, 1.19** |

By itself, the list saves about 1.0 core-seconds, and the order of the reads about 0.7. Five loops now read in order: the search for the asker's other cases, the count against a limit, the comparison of the trail with the ledger, the room for a reply, and the reply.
Our first guess was that the statuses caused the reads. They did for the old route, but 23% of the profile was the search for other cases, which every request makes before it is sent.

The floor is about 0.1 core-seconds, for parsing, hashing and writing the ids once, so this is not near it yet. In the profile before the sorting, the rest was filling the table of who asked (10%), taking the ledger's receipts (8%),
the recovery log (6%) and decoding replies (4%).

## What is not done: the ids still go to the hubs twice

A site without a mirror deposits the request's line, with its ids, while it sends the request. The 202 waits for both. We weighed these, and built none:

- **Deposit the line first, and its ids after the 202.** A disk that is lost in between would take the link from each erasure to its reference and its asker, and the list too. That weakens promise 149.
- **Deposit the ids as places in the ledger.** That is 2 bytes an id and not 16, but the places are known only after the acceptance. It would trade 0.11 s of a 50 Mbit/s line for one more write behind the storm's own.
  The trail is deposited in order, so every other request would wait for that too.
- **Send the sealed line, without its ids, inside the request's call,** and let the leader append the call's ids to the deposit. That takes one write and sends the ids once, and it is what to build.
  It changes the call, the deposit's event and the way back from it.

The first long list after a start was also cut into seven small pieces, each of which was a write that waited for the one before. That cost more than the bytes do, and [is mended](the-askers-share-of-a-storm.md).

## How it was checked

`tests/test_erasure_lists.py` has a holder away, a lost disk, a lost ledger, drafts, roles, the command, Python and the console. The check of the promises has a new story of lists, and judges promise 227.
One short run with five faults (`kill-site`, `empty-site` and `lose-ledger`) made 2,409 checks of it, and found no violation of any promise. The judge caught its four planted lies.

## The benchmark

A storm now goes as a list, and `--no-lists` keeps the old routes. The timed wait ends when the list says that it is complete. Every erasure is fetched afterwards, and must have been complete by the list's `completed_at`.
So some of the gain in `wait_ms` is the benchmark's, which no longer reads 50,000 statuses while the clock runs. To see the product's gain alone, compare with `--no-lists`.
