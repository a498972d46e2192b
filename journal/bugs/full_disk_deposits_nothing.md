# A site whose disk was nearly full deposited nothing

**Who found it.** A developer, while fixing [the restore onto a nearly full disk](nearly_full_restore_revives_cancelled_list.md).

**How it showed.** A list was cancelled, with a 200, at a site whose disk had under 8 MiB free. The disk was then lost, and restored from an earlier backup. No gap was marked, and a second person approved the list. Requests that such a disk took were lost with it too: their references and names, and their count against a limit.

**Cause.** On such a disk routine events wait in memory. The site deposited events, and told the ledger how long its trail was, only while no event waited. So the ledger heard nothing of the cancellation,
and the site took the unchanged length for proof that it had.

**Fix.** The site deposits the events that wait in memory along with those on the disk, and counts them in the length that it tells the ledger. Neither writes to the disk.
Events that it takes back from the ledger wait in memory while the disk is nearly full, and only [requests and drafts](taken_back_trail_has_one_copy.md) use the room that is set aside for erasures.

A first fix only refused to confirm a cancellation while any event waits. That did nothing for requests, which must be acknowledged. The refusal is still there.

**Tests.** These three in `tests/test_disks.py` failed without the fixes:

- `test_a_reference_that_a_full_disk_took_outlasts_that_disk`
- `test_events_that_waited_for_a_full_disk_come_back_without_taking_its_reserve`
- `test_a_cancellation_is_not_confirmed_while_a_full_disk_keeps_it_from_the_ledger`

The gap was checked by hand, with a full disk and a full mirror that were both restored. It was marked only with the fix.

**Cost.** On a nearly full disk a cancellation takes effect, but gets 503 until there is room. A site that restarts on such a disk fetches all its deposits before it uses its trail.
If the restart loses waiting events that were not deposited, as at a site whose mirror is full too, it now marks a gap, which puts waiting lists in doubt.
