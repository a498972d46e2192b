# A restart before the comparison dropped what a trail remembered

**Found by.** An independent test of the fixes to restores. Another test found it too, as `restart_before_the_comparison_drops_the_trails_withdrawal`.

**How it showed.** A site merged a newer trail, and was restarted while it waited for the hubs. An erasure then crossed a withdrawn link, and a complete erasure got 404.

**The cause.** Only the process that had merged the trail knew of the merge.

**The fix.** The trail keeps a note of it until it is compared, as part of [the rule for restored trails](../decisions/which-calls-has-the-ledger-lost.md).

**The test.** `test_a_restart_before_the_comparison_drops_nothing` in `tests/test_restored_trails.py`, which we saw fail first. The script that found the bug now passes.
