# A site whose disk is nearly full deposits nothing

**Who found it.** A developer, while fixing [the restore onto a nearly full disk](nearly_full_restore_revives_cancelled_list.md). Part of it is open.

**How it showed.** A list was cancelled, with a 200, at a site whose disk had under 8 MiB free. The disk was then lost, and restored from an earlier backup. No gap was marked, and a second person approved the list.

**Cause.** On such a disk routine events wait in memory. The site deposits events, and tells the ledger how long its trail is, only while no event waits. So the ledger heard nothing of the cancellation,
and the site took the unchanged length for proof that it had.

**Fix.** A cancellation is confirmed only if some copy of the trail has every event.

**Test.** `test_a_cancellation_is_not_confirmed_while_a_full_disk_keeps_it_from_the_ledger` in `tests/test_disks.py` failed without the fix.

**Cost.** On a nearly full disk a cancellation takes effect, but gets 503 until there is room.

**What is open.** Requests are still acknowledged on such a disk, as they must be. If the disk is lost before it has room again, their references and names are lost with it, no gap is marked, and they count against no limit.
The same goes for new lists. `test_a_reference_that_a_full_disk_took_outlasts_that_disk` in the same file is expected to fail.

No fix has been tried. The site could deposit the events that wait in memory too. But after a restart it would take those back into the room that is set aside for erasures, so taking back must first learn which events can wait.
