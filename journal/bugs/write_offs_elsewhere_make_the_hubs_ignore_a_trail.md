# Write-offs elsewhere made the hubs ignore a trail

**Found by.** An independent test of the fixes to restores. Another test found it too, as `write_off_elsewhere_silences_what_a_trail_remembers`.

**How it showed.** Every node was restored and the ledger recovered. Two hospitals wrote off their losses before the third had shown its trail. Its withdrawal was ignored, and an erasure took a stranger.

**The cause.** The hubs heed no trail after a recovery that heard most hospitals with whole disks, and a write-off made a disk pass for whole.

**The fix.** They count every loss that has stood since the halt.

**The test.** `test_write_offs_elsewhere_do_not_silence_a_trail` in `tests/test_restored_trails.py`, which we saw fail first. The script that found the bug now passes.
