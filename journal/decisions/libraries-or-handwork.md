# Libraries or handwork

Several pieces were written by hand with no reason on record. We built against the library for each, meaning to adopt it unless a
measurement said otherwise. No Merkle root, proof, note or synthetic record was allowed to change.

All figures: release builds on a 32-core Xeon VM, busy with other work (load average 50 to 220), so times are CPU time. Each is the median of three runs,
with the rivals alternating or side by side. Memory is resident memory.

| piece | library | outcome | why |
|---|---|---|---|
| Merkle proofs | `tlog_tiles` 0.2 | adopted | The same bytes, and the code that checks a stranger's proof is no longer ours. |
| signed notes | `signed_note` 0.2 | adopted | The same bytes. It saves no lines, but refuses to write a malformed note. |
| paged lists, and the tree's own pages | `imbl::Vector` 7.1 | adopted | Within 2% of the memory, though loading a snapshot peaks 11% higher. |
| paged map | `imbl::OrdMap` | **ours stays** | Five million requests take 1,039 MB instead of 824. |
| paged map | `redb` 5.0 | **ours stays** | An insertion costs ten times as much, and it puts I/O and its errors into `protocol`. |
| etcd's messages | `etcd-client` 0.21 | **ours stays** | It does not build without `protoc`. |
| the simulator's `Dice` | `rand` 0.10 | adopted | What is left only names the draws. |
| the synthetic records' `Dice` | `rand_xoshiro` 0.7, `rand` | the generator only | `rand` makes other numbers from the same bits. |

## The Merkle log and notes

Old and new gave equal roots, inclusion proofs, consistency proofs and branches for every leaf of every tree up to 300 leaves (45,150 cases),
equal notes and verifier keys for 301 keys, and the same root at five million leaves.

| five million leaves | append | old root | make a proof | check it | clone | bytes a leaf |
|---|---|---|---|---|---|---|
| by hand | 0.23 µs | 2.1 µs | 1.9 µs | 4.1 µs | 1.2 ms | 65 |
| `tlog_tiles` over `imbl::Vector` | 0.30 µs | 4.6 µs | 6.4 µs | 3.5 µs | 7 µs | 67 |

`tree.rs` lost about 90 lines of code. The price is dependencies: `tlog_tiles` always brings `url` and its Unicode tables, so the crate went from 26 packages to 74. The program
had nearly all of them already. Ours remain: a `Hash` that can be serialized and ordered, the empty tree, `Branch`, and the roster's trie.
The library is a port of the Go package that [our referee](../../crates/transparency/tests/referee.go) uses, so that referee is less independent than it was. The
Certificate Transparency vectors and the tests with damaged proofs owe nothing to either.

## Collections

| five million entries | bytes each | insert | look up | clone |
|---|---|---|---|---|
| random 16-byte key to `u32`: paged map | 25 | 1.2 µs | 1.7 µs | 1.9 ms |
| `imbl::OrdMap` | 37 | 1.1 µs | 1.4 µs | 1 µs |
| `imbl::HashMap` | 98 | 0.7 µs | 0.6 µs | 1 µs |
| `redb`, 32 MB of cache, 1,000 to a transaction, seldom synced | 9, and 114 on disk | 12.6 µs | 6.1 µs | 2 µs |
| rising `(u32, u16)` to `u64`: paged map | 25 | 0.11 µs | 0.9 µs | 1.7 ms |
| `imbl::OrdMap` | 44 | 0.22 µs | 1.1 µs | 1 µs |
| 64-byte items: paged list | 65 | 0.04 µs | 0.04 µs | 0.1 ms |
| `imbl::Vector` | 66 | 0.05 µs | 0.36 µs | 1 µs |

Then the whole `State`, alone in a process, with the history of [five million requests](../measurements/years-of-requests.md). All three reached the same root.

| | replay | its peak | loading a snapshot | its peak | clone (wall) |
|---|---|---|---|---|---|
| all by hand | 160 s | 811 MB | 3.7 s | 794 MB | 8 ms |
| **`imbl` lists, paged maps** | 157 s | 824 MB | 4.1 s | 884 MB | 9 ms |
| all `imbl` | 156 s | 1,039 MB | 2.4 s | 950 MB | 0.04 ms |

I expected the lists' slow look-ups to show, and they do not. I did not expect the higher peak on loading: `imbl` reads a whole list into a `Vec` before it builds the vector.
Its map is the better one in everything but memory, and memory is what limits a hub; nobody needs a shorter pause than 9 ms.
The swap and its reversal are in the history of `paged.rs`. `redb` is the one to come back to when the state must leave memory, which is a new design and not a swap.

## The etcd client

`etcd-client` compiles etcd's `.proto` files in its build script, and `cargo build` stops with "Could not find `protoc`". A crate cannot supply that program to a
dependency's build script, so everybody who builds Tamsin would have to install it, and build 14 more packages.
Given `protoc`, a trial program worked against etcd 3.4.23. Reading 16 parts of 1 MiB allocated 72 MiB, against 40 with our messages.

It would replace only `wire.rs`: 187 lines, mostly declarations for `prost` and `tonic`, which do the work either way. `client.rs` would stay,
because the library spreads calls over the members, and we must ask a particular one or hedge across them. I did not port the ledger to it.

## Dice

The simulator's seeds now mean other runs than before, so a seed quoted earlier no longer replays. 100,000 seeds passed afterwards.

Benchmarks are compared across releases, so `tamsin synth` must keep its records. `rand_xoshiro`'s SplitMix64 matched ours in a million draws of a million.
`rand`'s `f32` matched in none, and its `usize` below 1,000 only by chance (1,043), since both draw 32 bits where we draw 64. So the distributions stay ours.
Two seeds of 200,000 records gave the same CSV files as 0.1, byte for byte.
