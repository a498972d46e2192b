# A trail from the mirror or a backup cast doubt on a whole ledger

**Found by.** An independent test of the fixes to restores. Another test found it too, as `merged_trail_backup_undoes_old_links_on_a_sound_ledger`.

**How it showed.** A site got its trail back from its mirror, or merged an old backup of it. Withdrawals that had long been overruled put their links in doubt again, and the status said that the ledger lacked them.

**The cause.** The site showed the hubs every call from the oldest returned event on.

**The fix.** By [the rule for restored trails](../decisions/which-calls-has-the-ledger-lost.md), a call that a mark has counted is not lost.

**The test.** `test_a_site_casts_no_doubt_on_a_ledger_that_has_lost_nothing` in `tests/test_restored_trails.py`, which we saw fail first. The script that found the bug now passes.
