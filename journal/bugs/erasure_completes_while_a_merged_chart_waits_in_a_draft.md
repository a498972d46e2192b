# An erasure completed while a merged chart waited in a draft

**Who found it.** An outside test of persons, on release 0718e156.

**How it showed.** A duplicate with another date of birth was merged with a patient whose erasure was open. It waited in a draft, and the erasure completed all the same.

**The cause.** A contradiction frees an erasure from a draft, and only a link overruled that.

**The fix.** From the fourth vocabulary on, a merge overrules it too. Earlier entries replay as they were.

**The test.** `a_duplicate_with_another_date_and_a_stranger` in `small_histories` in `crates/hub-rules`.
