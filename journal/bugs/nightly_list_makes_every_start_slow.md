# A nightly list made every start slow

**Found by.** An independent test of a site's scratch files.

**How it showed.** A job sent the same 50,000 ids on 16 nights, each under a new reference. The site's next start took five times as much of the processor as it did after lists of 10,000 with the same total. A site answers nothing until it has started.

**The cause.** A start replays every request. Since [a site keeps its erasures in scratch files](sites_memory_grows_with_every_erasure.md), `Taken::attribute` and `Chronicle::apply` look up each identifier in those files. A file keeps only the blocks that it last read, so a list in no order costs a read for each identifier and file.

**The fix.** Both go through a sorted copy of the list, which takes up to 24 bytes for each identifier meanwhile. A case keeps each identifier's first place, so no result changes.

| reads of one start after the long lists | |
|---|---|
| At 06b20d1d | 4,692,000 |
| With `Taken::attribute` sorted | 302,000 |
| With `Chronicle::apply` sorted too | 100,000 |

A start still replays every request, and we did not time it against d5d8d780 again. **The finder's own limit is still missed:** in one run on a very busy machine, the start took 2.5 times as much of the processor as after short lists, where it demands under twice.

**The tests.** `a_long_list_that_is_sent_again_takes_no_read_for_each_identifier` in `crates/office/src/taken.rs` counts the reads that go backwards, and failed with 107,897 of them. [The script](../../tests/known_bugs/fixed/nightly_list_makes_every_start_slow.py) counts the reads of a real start, and failed without either change.
