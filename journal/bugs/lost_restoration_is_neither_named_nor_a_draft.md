# A lost restoration of a link was dropped in silence

**Found by.** An independent test of the fixes to restores. Another test found it too, as `lost_restoration_of_a_link_is_dropped_in_silence`.

**How it showed.** Every node was restored to before a withdrawn link was restored. The patient's erasure completed without her second chart, and no status said so.

**The cause.** The hubs skipped a recalled link that they had as withdrawn.

**The fix.** They bring it back as a contested link, which leads to a draft until somebody restores or withdraws it again.

**The test.** `test_a_lost_restoration_leads_to_a_draft_until_it_is_sent_again` in `tests/test_restored_trails.py`, which we saw fail first. The script that found the bug now passes.
