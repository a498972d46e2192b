# A limit erased by a backup's date while anybody's records might be missing

**Found by** an independent test of the privacy office's work.

**How it showed.** A site and the lone hub were restored from backups that were older than a date's correction. `tamsin missing` listed the patient. The limit was set again, and erased the stay by the backup's date.

**The cause.** The limit passed over the patients whom the site knew to be missing. After such a loss it knows of nobody in particular.

**The fix.** No stay is due while the site has an unknown loss. A patient with frames that have yet to be joined is passed over too. Who is missing is asked both before and after the dates are read, since a resend may end the alarm in between.

**The cost, and what is left.** After such a loss, old stays leave only once it is written off.

**The test.** `test_no_stay_leaves_while_anybodys_records_may_be_missing`.
