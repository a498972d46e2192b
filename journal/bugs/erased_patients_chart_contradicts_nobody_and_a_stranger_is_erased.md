# An erased patient's chart contradicted nobody, and a stranger was erased

**Who found it.** An outside test of persons, on release 0718e156.

**How it showed.** Anna's chart and number were erased together. One later call had her chart and Bob's, with her number mistyped on it. Bob was erased as the number's only carrier.

**The cause.** The leader dropped a chart's word on a number if both were erased, and a late chart that met no contradiction was erased unseen.

**The fix.** No late chart is erased unseen. The erased chart's word is kept too, so Bob's draft says that he differs from her, and her status names it.

**The test.** `small_histories` in `crates/hub-rules`, which demands that nothing but a request or an approval erases, and that her status names each connected chart's draft.
