# A merge that was made anew took a later stranger

**Found by.** An independent test of merges by a copied number.

**How it showed.** A woman's chart named a duplicate by her national number, and a clerk then typed that number on a man's chart. One version of hers had it as a plain number, and the next as a merge again. Her erasure took him too.

**The cause.** The second merge got a new time, by which he had had the number first.

**The fix.** Once a merge by a copied number is undone, the ledger keeps a mark in place of that number's time, through all later versions. Times then excuse no contradicting chart that came after the first merge. The mark is the greatest time, so no format changes, and it only ever adds doubt.

**What else was weighed.** Keeping a number's first time through every change is simpler. But the usual true merge is of two charts that have both had the plain number for a while, and each of those would need an officer if a date of birth was mistyped.

**What it costs.** If a true merge is undone and made again, a duplicate that contradicts its survivor and got the number after it waits in a draft. A merge that an earlier release undid has no mark.

**The tests.** [The script](../../tests/known_bugs/fixed/merge_that_is_made_anew_takes_a_later_stranger.py), and `only_a_merge_that_was_never_undone_joins_a_contradicting_chart_by_its_time` in `crates/protocol/tests/leader/strangers.rs`. Both failed without the fix. The test after that one guards the true merge.
