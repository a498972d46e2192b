# An undated version of a stranger's chart joined an earlier merge

**Found by.** An independent test of merges by a copied number.

**How it showed.** A stranger got the number after the merge, in an undated version or for the second time, and was erased with the patient.

**The cause.** An undated version lent the chart's last time to its new number. A number that came back counted from its first word.

**The fix.** Only a version's own time dates a number. Where the times show that the number came later, its last word counts too.

**What was left.** A merge that became a plain number and then a merge again got a new time, and took him. That has [its own fix](merge_that_is_made_anew_takes_a_later_stranger.md).

**The test.** `a_strangers_earlier_versions_do_not_show_that_he_had_the_number_first` in `crates/protocol/tests/leader/strangers.rs`. It was not run without the fix, but its three cases had failed on real processes.
