# A nightly restoration took another list's link away

**How it showed.** A feed restored its list more than 16 times. The list was cancelled, and the feed restored it again. Another hospital then linked two of its identifiers, and
that was confirmed. At the feed's next run the other hospital's link stopped counting, and the feed's draft got a new id. Once that draft was cancelled, an erasure missed the second identifier.

**The cause.** A pair keeps the first repeats of a restoration and the last, and dropped the one before the last whatever it was. Here that was the first restoration after the
cancellation, which had opened the pair to other lists again. No release had this bug.

**The fix.** A repeat is dropped only if the same lists stand without it, each by the same word.

**The test.** `lists::a_feed_that_restores_its_list_every_night_takes_no_other_list_away` in `crates/protocol`. The test after it shows that a pair still does not fill up.

**What it cost.** A restoration beyond the sixteenth works out twice more which lists stand.
