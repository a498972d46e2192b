# Reading records: straight into rows, and the system's allocator

**Problem.** A core must answer 10,000 predictions a second, so each has 100 us, of which the model takes 9. The rest is
TLS, HTTP and 3.4 kB of JSON. A site must also stay under 256 MB while it takes in CSV and Parquet.

All figures are from one core of a 32-core Xeon VM that was very busy with other work; the short ones are the best of many runs.

**A prediction's body**, 24 hours of synthetic records (a734174):

| reader | us |
|---|---|
| `serde_json::Value`, before making any row | 47 |
| a derived struct with a map for each hour, keys borrowed, before making any row | 27 |
| **visitors that fill each row directly** | **15** |
| serde_json merely skipping the text, as a floor | 5 |

I expected to need a perfect hash for the 40 names, and perhaps a parser of our own. A search of the list of names turned
out to be enough: a whole site answers about 20,000 a second on a core, twice the target, so I stopped. The visitors have a
second use. Serde's errors quote the input, and ours must never hold a measurement, so they carry our own error past it.

**Parquet without Arrow.** We want rows, and Arrow would be a third form in between, so we use the library's column readers.
I did not build the Arrow version to compare. Reading takes 500 ns a row against 690 for CSV, and training took 7,000 (at a4cf3f8), so neither
matters. The price is that decimals, unsigned integers and half floats are ours to interpret; `tests/test_parquet.py` checks
them against what pyarrow writes.

The library can panic on a damaged file, and the release build aborted on any panic, so one upload could have stopped a
hospital. Panics now unwind, and a hook aborts on all but those inside the decoder. I first thought that bounding the
declared rows and sizes also dealt with bombs. It does not: the library inflates gzip and brotli pages, and sizes
dictionaries, without regard to the footer. That is why a site has a child process try each body first.

**One value, one pattern of bits.** Checkpoints are named by their records' bits, so `36.6` in CSV, in JSON and as a Parquet
double must agree. Every reader goes through a 64-bit float and one function, which also unifies zeros and NaNs.

**The allocator.** `tamsin bench`, 4 sites of 300,000 records, at dbd19c8; three alternate runs each. The change for mimalloc
was three lines, and was not committed.

| | median site's peak MB | hub's peak MB | predictions a core-second |
|---|---|---|---|
| **glibc** | 108, 118, 120 | 37, 40, 38 | 20,800, 21,200, 18,700 |
| mimalloc | 198, 207, 175 | 97, 110, 121 | 21,700, 21,900, 21,900 |
| glibc with `MALLOC_ARENA_MAX=2` | 79, 83, 78 | 31, 32, 31 | 19,400, 17,300, 18,000 |

mimalloc buys a few per cent of speed that we do not need with most of the memory that we have left. glibc stays. An operator
who is short of memory can set the variable. It did not help with the very largest loads; [a second reading](../reviews/a-second-reading.md#large-loads) says what did.
