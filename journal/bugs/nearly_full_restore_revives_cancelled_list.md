# A restore onto a nearly full disk revived a cancelled list

**Who found it.** A tester who attacked [the fix of the forgotten limit](limit_forgotten_after_restore.md).

**How it showed.** A site without a mirror was restored onto a disk that then had under 8 MiB free. A list that had been cancelled since the backup was shown as waiting, and a second person approved it,
which erased five strangers. One person passed their limit, and erasures and notices lacked their reference. This lasted after room was made, until the next restart.

**Cause.** The site took its trail back from the ledger and wrote it, but could not rebuild the register, which holds the lists, limits and references. The rebuild read only a copy that had every event,
and on a nearly full disk routine events wait in memory. The next try found nothing missing, and so rebuilt nothing. Meanwhile `ensure_fetched` took any fault of the disk for success.

**Fix.** The rebuild reads the disk and the waiting events together, so it needs no room. If it fails all the same, it is repeated before the trail is next compared with the ledger.
`ensure_fetched` no longer hides a fault of the disk. Only a request to erase goes on despite one, because a broken disk must keep no patient in the model, and that request is never acknowledged.

**Tests.** `test_a_site_goes_by_the_trail_that_it_took_back_onto_a_nearly_full_disk` and `test_a_site_that_cannot_open_its_trail_erases_but_tells_nothing_from_it` in `tests/test_disks.py` failed without the fix.
No test makes the rebuild itself fail.

**Cost.** A site that has not been able to write any copy of its trail since it started sends no webhook, and answers 503 about erasures and drafts. It used to answer without references and names. Its status names the disk.
