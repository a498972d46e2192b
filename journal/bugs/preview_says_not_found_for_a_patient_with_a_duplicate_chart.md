# A preview said "not found" for a patient with a duplicate chart

**Who found it.** An outside test of persons, on release 0718e156.

**How it showed.** Three charts had her number, two of them at one hospital. The preview said that nobody held it, while the request would have set all three aside.

**The cause.** The preview counted only what a request would erase.

**The fix.** It also asks the function that makes the drafts, and gives the count as `would_wait`. Such a patient is `found`.

**The test.** `test_a_preview_counts_the_charts_that_would_wait` in `tests/test_strangers.py`. `small_histories` in `crates/hub-rules` compares every preview with what its request then does.
