# A previewed erasure that had crossed a number fell apart after a lost ledger

**Found by.** An outside test of recoveries.

**How it showed.** Two agreeing charts were erased as one person, with a review, as the console always sends one. After a lost ledger the erasure had one identifier. Its certificate gave the other holder to a request that nobody had made, and an open erasure got a new `fenced_at`.

**The cause.** The ledger does not keep what a review has shown, so a recovery follows no pair for a reviewed request. It joined two returned identifiers only by a link or a chart's own word, and the match of two charts is neither.

**The fix.** Two identifiers of one request are also joined by a pair which that request is noted to have crossed (`follow_links` in `hub-rules/src/erasing.rs`). This erases nobody, since both are back already.

**The tests.** `small_histories::cut_lists`, which failed for all three casts, and [the script](../../tests/known_bugs/fixed/previewed_erasure_falls_apart_after_a_lost_ledger.py).

**What it costs.** Nothing.

**What is left.** The same test later drew another case, which needs no review and no cut. A list names two ids that only an earlier erasure joins, and the leader gives both the wider person. A recovery derives the first id's person by itself, and finds the narrower one.
Everybody stays erased. We have not tried a fix, and the test of it is an expected failure. The drawn histories now compare only persons without earlier erasures.
