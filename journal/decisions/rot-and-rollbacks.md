# Rot and rollbacks at the hubs

## The problem

One bit was flipped at each of three hubs, in different entries, and the ledger never came back. On opening, each hub cut its
archive at its damage, kept no copy, and waited for a peer to send the rest. Every entry had been sound at two hubs.
Separately, a hub whose disk was rolled back by a snapshot kept its stamp, and voted.

## Mending

| option | why not |
|---|---|
| Cut, but only once a peer is known to have the rest | With three damaged hubs none has the rest. And the cut takes away entries that the others need. |
| Fetch single entries | A damaged length hides where the next entry starts, and a large entry may be damaged at every hub. |
| **Borrow whole files, unchecked, and piece them together** | Chosen. |

Hubs with the same entries have the same files, so a repair is a pure function of some copies and one hash. A lender need not
be sound, caught up or even of the same history. The hash comes from scrubbing backwards: each segment vouches for where the one
before it ends. A repair sends 16 MiB from each peer through etcd, so repeated attempts back off.

## The seal

Mending the newest segment needs its end, which the damaged file cannot give. So the end is written to a second file after each
sync. That also replaced a guess: a lone hub used to take zeros or a short file for a torn write, and so could drop an
acknowledged entry in silence. One test even required that, by tearing an entry *after* its append had returned; it now tears one
that the seal does not cover.

A lone hub pays with a second sync for each append. `timing.rs`, 2,000 appends of 2 kB, three alternating runs of a test build on
ext4, on a 32-core VM at a load average of 45. The noise is larger than the effect, and a doubling is what we expect.

| | p50 | p99 |
|---|---|---|
| without the seal | 3.8, 2.0, 0.29 ms | 8.0, 8.1, 0.87 ms |
| with it | 8.0, 0.45, 0.52 ms | 14, 11, 39 ms |

## Rollbacks

[An earlier entry](a-member-that-forgets.md) rejected counts that peers remember, because a peer may have been down since before
the copy. That is still so, and it is why the counts did not replace the stamp: the stamp knows a restored backup when no peer can.
But each sees what the other misses, so now there are both. The count rises every second and not only at each start, because a
snapshot is usually taken of a running machine.

etcd serves no client without a quorum, which is just when the question matters, and a hub has no spare port. So the hub that is
about to resume listens on its member's idle port, and the others call it. It costs a cold start one second if a hub is absent.

## etcd's own files

We had assumed that etcd would refuse damaged files. It does not always.

- A zeroed end of its write-ahead log passes for a torn write, and the member votes without those entries. The stamp now notes a
  Raft index, and the hub walks the log's frames to see that they still reach it.
- Its database has no checksums. With a bit flipped in the ledger's head, a member goes on, and judges appends differently from the
  others. Values now carry checksums, and members are compared once a second. We did not try etcd's own experimental check, which
  compares hashes of whole databases and needs members to have compacted alike.
- A full disk looked like bad data, and after five failures a member was given up. With every disk full, that would have thrown
  away the only copies of entries that no archive had room for.

Each has a test in `crates/ledger/tests/ledger/` that fails with its fix undone.

## A learner that stayed mute

Under `tamsin chaos --faults pause-leader,restore-hub`, three of three runs then lost the quorum once, which the first release did not
in the one run that we gave it. A restored hub was still a learner three seconds after its return. Its member had caught up, but logged
that it failed to announce itself, and served no client until that request timed out 6.4 s later; and a hub asked for promotion only
once its member answered. We take it that the announcement was inside the snapshot that the learner received, and that the new writes
only made snapshots come sooner. Promotion is now asked for at once, and three further runs refused none of
16,000 predictions each around their pauses (5 hospitals, 100 s, side by side on a busy 32-core VM).

## A wrong guess

The first scrub never finished if the *oldest* segment was gone: the next one's start matched the hash that was looked for, which
passed for a check of nothing. Trying every subset of lost files found it.
