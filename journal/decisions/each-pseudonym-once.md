# How does a keeper get a step without its pseudonym?

**The problem.** At 400 hospitals, 0.5 to 1.0 s passed between a storm's fence and the client's hearing `complete`. The limit is about 0.1 s: a round trip of 40 ms, two syncs, and a few bits for each erasure.
A log of every message showed why. Each keeper got 2.9 MB in a storm of 50,000, which is 0.46 s of its 50 Mbit/s, in 25 pages that each waited for the answer to the one before.
Every entry of attestations caused a page of 250 kB. Nearly all of those bytes were pseudonyms that the keeper had been sent already. The replies to loads and deposits waited behind the same pages.

## The options

| option | why it was or was not chosen |
|---|---|
| Do not copy a step that the completion has overtaken. | It was our first plan. But a step is overtaken only while the keepers lag. The purges are sealed as they are written, so most of a storm's bytes would have stayed. Once a step costs 2 bytes, the keepers no longer lag. |
| A stored copy that names an earlier one, with a bitmap. | It is the shortest on disk too. But it is useless once damage has taken the first, or if the two come back in different calls or from different histories. The keeper's log, the merging of logs and the recovery would each have needed a rule for that. |
| The same only on the link: the keeper stores a whole earlier list beside each step. | An entry of attestations touches a sixth of every list, so the disk would take each list six times. |
| **Encrypt each pseudonym by itself, and let the keeper fill it in.** | Chosen. The link carries each once, and what is stored stands alone as it always has. No rule of recovery has changed. |

We argued the first three, and built only the last.

## How it works

A batch now has two parts (`protocol/src/copy_batch.rs`). Its body lists each distinct subject once, without its pseudonym. The pseudonyms follow as *sealed ids*, each one block of AES, so that an erasure has the same 16 bytes in every batch.
A stream cipher keyed by the erasure's place would have needed no new library. But two histories can have different patients in one place, and a keeper that knew one pseudonym would then have had the other.

A keeper remembers the sealed ids of the last half million erasures in 8 MB, by their places in the order of acceptance (`protocol/src/abridging.rs`). It tells each new leader which places those are, so a change of leader costs no pseudonyms either.
It does so only if its last page is saved, since the leader checks that page's head against its own history. Each page also has a digest of the ids that it stands for. A keeper that would fill in anything else saves nothing, forgets all, and connects again.

**Pages stream.** Up to 16 are under way, with as many bytes as the keeper has lately saved in a quarter of a second (`hub-rules/src/recovery/flight.rs`). That bound is the old one for a single page, so a narrow link holds up the news of a fence no longer than before.
A head for a load is sent at once, even when there is no room for more copies. It still queues behind the bytes that are under way.
The keeper hands its disk one write at a time, and joins the pages that have come meanwhile (`site-rules/src/recovery/fetching.rs`). A page is saved only if it follows what is saved, so a failed write leaves no gap.

## What it gains

The test below counts a keeper's bytes for a list of 12,000 with two holders. Each row but the first took about 17 bytes for each erasure in it before.

| step | bytes |
|---|---|
| accepted | 205,200 |
| the first holder has purged; the second | 1,876; 10,610 |
| fenced | 14,684 |
| a new leader's era | 26,667 |
| complete | 10,908 |

Five storms in a row ran at 400 hospitals with 1.6M identifiers, on each of two commits. The later has other changes too, such as a quicker state, so only the bytes are this change's alone.

| | dbdcff31 | 03b4aa3e | limit |
|---|---|---|---|
| pages for one keeper, MB | 2.9 | 0.9 | 0.8 |
| from the fence's write to the client's `complete`, s | about 0.75, with the write | 0.13 to 0.15 | 0.1 |

What is left of that is 0.055 s to apply the fence and seal its completions, 0.06 for a page of 44 kB and its answer, and 0.03 for the reply.
The acknowledgement still comes 0.33 to 0.44 s after the holders' orders, where 0.2 would do. The first pages are short, since the leader forgets a keeper's speed after three seconds, and an asker that is a keeper gets its reply behind its own pages.
The streaming and the shorter batches were not timed apart.

## What it costs

- A keeper can now count erasures exactly, and see which copies belong to one. [The security page](../../docs/security.md) says so.
- Its disk takes as much as before, and a recovery gives as much back.
- A keeper that has just restarted gets the pseudonyms of open erasures with each step, as before.

## How it was checked

`hub-rules/tests/leader/streaming.rs` runs the sites' own rules as five keepers, whose writes fail and whose links break while leaders change. Whenever the client has been told more, it loses the ledger, recovers it from two keepers' disks, and compares every time and outcome with what the client was told.
The simulator's sites use the same code for every page.

**A mistake that reading found.** A keeper is unsound once a page has waited three seconds. At first that counted from the sending, so a disk that takes two seconds a write would have seemed stuck on every second page. It now counts from the end of the write before.
