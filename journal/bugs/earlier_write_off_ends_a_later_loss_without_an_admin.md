# An earlier write-off ended a later loss

**Found by.** An independent test of the fixes in 4227b80b.

**How it showed.** A site wrote off one unknown loss, suffered another, and was removed. After a restore of the hub, erasures no longer named it as unsure.

**The cause.** `History::open` noted the new loss in memory by itself, and left `has_written_off` true.

**The fix.** It now goes through `Memory::recall`, as a restart does.

**The test.** [Its script](../../tests/known_bugs/fixed/earlier_write_off_ends_a_later_loss_without_an_admin.py) was seen to fail without the fix.
