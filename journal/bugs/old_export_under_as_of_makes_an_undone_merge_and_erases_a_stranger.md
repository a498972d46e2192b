# An old export under `--as-of` made an undone merge, and a stranger was erased

**Found by.** An independent test of the fixes to assumed times, cancellations and audits that followed 06b20d1d.

**How it showed.** An export with a wrong merge was first loaded after the one that undid it, under the present time. The patient's erasure took the stranger.

**The cause.** [Our fix for first merges](first_merge_under_as_of_is_never_followed_if_the_chart_had_that_number.md) let a plain number become a merge under an assumed time.

**The fix.** That fix is undone.

**The test.** [Its script](../../tests/known_bugs/fixed/old_export_under_as_of_makes_an_undone_merge_and_erases_a_stranger.py), which failed without the fix.
