# An undated version of a stranger's chart joined an earlier merge

**Found by.** An independent test of merges by a copied number.

**How it showed.** A stranger got the number after the merge, in an undated version or for the second time, and was erased with the patient.

**The cause.** An undated version lent the chart's last time to its new number. A number that came back counted from its first word.

**The fix.** Only a version's own time dates a number. Where the times show that the number came later, its last word counts too.

**What is left.** A merge that becomes a plain number and then a merge again gets a new time, and takes him. Keeping its old time would [doubt more true merges](true_merge_is_doubted_though_its_duplicate_came_first.md), so we did not build that. [Its script](../tests/known_bugs/drafts/merge_that_is_made_anew_takes_a_later_stranger.py) is an expected failure.

**The test.** `a_strangers_earlier_versions_do_not_show_that_he_had_the_number_first` in `crates/protocol/tests/leader/strangers.rs`. It was not run without the fix, but its three cases had failed on real processes.
