# Keeping predictions quick in a storm

## The problem

The first full benchmark (`ef07fef`) met every target for erasures, and missed the one for predictions: their p99
was 22 to 43 ms during a storm and 160 to 181 ms when they also came in bursts, against an aim of 10 ms. A profile of
the storm put 58% of all processor time in the threads that subtract patients, two thirds of that in one loop.
Forty sites on one machine all subtract in the same fifth of a second, and that fills the machine.

Unless said, figures are from an otherwise idle 32-core AMD EPYC VM with AVX2, 40 hospitals, 3 hubs and 12M records.
Each is three runs. The three trials in the middle alternated with runs of the second row's design.

## What was tried

| | commit | storm p99, ms | prediction p99 in the storm, ms | the same in bursts, ms | kept |
|---|---|---|---|---|---|
| At first | `ef07fef` | 545, 491, 515 | 43, 23, 22 | 181, 161, 171 | |
| Sum in 16-bit integers; run large subtractions at niceness 10 | `b5fe95a`, `43b3204` | 499, 488, 482 | 9, 19, 11 | 141, 124, 104 | **yes** |
| The idle scheduling class instead | `6415228` | 767, 748, 476 | 14, 32, 6 | 88, 55, 51 | no |
| Niceness 10 and a 20 ms time slice | `cc3a227` | 493, 437, 437 | 8, 11, 19 | 83, 112, 117 | no |
| One subtracting thread a site, unless its share is large | `52ac914` | 458, 454, 461 | 10, 12, 13 | 156, 106, 98 | no |
| One shard a site instead of four | `808cb6c` | 418, 445, 455 | 6, 8, 8 | not run | no |

`43b3204` also doubled the load generator's threads,
so part of the gain in bursts is the benchmark's and not the system's.

- **Integers.** The terms are whole numbers up to 127, and were being multiplied as floats. Two hours to a 32-bit word
  gives the same bits, as the golden digests show. A full retrain went from 8.1–8.7 s to 6.0–7.3 s in later quiet runs on
  the EPYC, and took 3.9–4.1 s on a busy Xeon with AVX-512 VNNI.
- **The idle class** halves the bursts' p99. But it gives a thread 0.3% of a contended core, so anything else on a
  hospital's machine could starve an erasure. Its two slow runs were those in which the VM's host was busiest.
- **A long time slice** should let a waking thread interrupt at once instead of at the next 4 ms tick. The result lay inside
  the range of the runs without it (17, 20, 10), and did not pay for an `unsafe` system call.
- **One shard** meets the target, but a storm concentrated on one hospital then has one core: 2.0 to 2.3 s instead of
  0.8 to 1.0 s. The slowest erasure is the number that matters, so four shards stay.

## Wrong guesses

I took the number of runnable threads for the cause: 160 at niceness 10 outweigh half of a serving thread on every core.
Cutting them to 40 changed nothing. One shard a site has the same 40 threads and does help, so what remains is more likely
the fixed cost of each shard, much of it at normal priority: copying, hashing, tallying and saving a checkpoint of 1.8 MB.

I also ran six trials of three variants on a busy machine, saw differences of two to one, and then found that the switch
had never been compiled in. Nothing here was decided on that machine afterwards.

## Where it stands

With a machine for each hospital, prediction p99 in the same storm is 4 to 5 ms. With all forty and the load generator on
one machine it is about 10 ms, and about 100 ms in bursts. See [docs/benchmarks.md](../../docs/benchmarks.md).
