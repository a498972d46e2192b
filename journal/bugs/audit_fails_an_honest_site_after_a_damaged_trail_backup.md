# An audit failed an honest site after a damaged trail was restored

**Found by.** An independent test of audits.

**How it showed.** The site set the damaged trail aside, and every later audit named files in that folder as unaccounted for.

**The cause.** The audit knew the owner's mark and the copy of the membership only directly in `office/`.

**The fix.** It gives those files the same checks in a folder that was set aside.

**The test.** [Its script](../../tests/known_bugs/fixed/audit_fails_an_honest_site_after_a_damaged_trail_backup.py) was seen to fail without the fix.
