# A mere check of a load erased a rewritten number

**Who found it.** A test of the fixes to stored records, on c5c58c2f.

**How it showed.** A table with an erased patient's number was sent with `check_only`. The site linked the number's rewriting, which purged those records.

**The cause.** Spellings were linked while the body was read.

**The fix.** They are linked only as a load is stored.

**The test.** The finder's script, which needs the program of 6881317d, failed before the fix. We have no test of our own for it.
