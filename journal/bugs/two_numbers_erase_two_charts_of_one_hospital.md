# Two numbers erased two charts of one hospital

**Who found it.** An independent test of the core under faults.

**How it showed.** A chart had one number of each of two twins. Erasing it erased both their charts at another hospital.

**The cause.** Each number was judged by itself.

**The fix.** The matches of all numbers are compared with each other, and two that clash are both drafts.

**What else was weighed.** Taking the first of them would let the order of pseudonyms decide.

**What it costs.** The true match waits too.

**The test.** `strangers::two_numbers_do_not_erase_two_charts_of_one_hospital` in `crates/protocol/tests/leader`.
