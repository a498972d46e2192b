# A restored hub undid a write-off of all

**Found by.** An independent test of restores and write-offs.

**How it showed.** A site wrote off a loss that it could not name. The hub was then restored from before that. After the recovery the site said `records_missing` again, and certificates named it as unsure. Release d5d8d780 has the false alarm too.

**The cause.** A recovery gave back such a loss, but never its end, and the site took the restored ledger's word.

**The fix.** A site whose last note is a write-off gives that back to a ledger which lacks its head. It does not if its own disk may be old, since a further loss may have followed. No format changes.

**The test.** The test is [its script](../../tests/known_bugs/fixed/write_off_of_all_is_undone_by_a_restored_hub.py), which its finder saw fail.
