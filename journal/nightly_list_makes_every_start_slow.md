# A nightly list makes every start slow (open)

**Found by.** An independent test of a site's scratch files.

**How it showed.** A job sent the same 50,000 ids on 16 nights, each under a new reference. The site's next start took five times as much of the processor as it did after lists of 10,000 with the same total. A site answers nothing until it has started.

**The cause.** A start replays every request. Since [a site keeps its erasures in scratch files](sites_memory_grows_with_every_erasure.md), `Taken::attribute` and `Chronicle::apply` look up each identifier in those files. A file keeps only the blocks that it last read, so a list in no order costs a read for each identifier and file.

**What was done.** `Taken::attribute` now goes through a sorted copy of the list. What it records for one identifier does not depend on any other, so no result changes, and the request keeps its own order. The copy takes 16 bytes for each identifier while the request is applied.

| one start of a development build on a busy machine | 06b20d1d | now |
|---|---|---|
| reads after the long lists | 4,692,000 | 302,000 |
| reads after the short lists | not measured | 100,000 |
| ticks of the processor after the long lists | 998 | 626 |
| ticks after the short lists | 192 | 272 |

**What is left.** The start still takes over twice as long as after short lists. `Chronicle::apply` still goes through a list in no order, which by reading explains the remaining reads. Sorting there has not been tried. It must keep each identifier's first place in the list, since a case shows its patients in that order.

**The tests.** `a_long_list_that_is_sent_again_takes_no_read_for_each_identifier` in `crates/office/src/taken.rs` counts the reads that go backwards. It failed with 107,897 of them before the change. [The script](../tests/known_bugs/model/nightly_list_makes_every_start_slow.py) counts the reads of a real start, and is an expected failure.
