# A replacement without a time overwrote dated records

**Found by** a reading of the code and the journal.

**How it showed.** An old whole stay that was sent with `?replace=true` and no time replaced newer values that had come with one.

**The cause.** The flag was taken for the sender's word that the stay was up to date.

**The fix.** It needs `as_of` to change an hour that came with a time. It may still remove a stay altogether, as the runbooks do for one that is misfiled.

Labels without a time can still correct dated ones if they come with a dated export, unless they go back to an onset that was replaced. A frame does not say whether its labels' time was stated or is that of their arrival, so a stricter rule would refuse a nightly job's second correction.

**The test** is `test_a_replacement_needs_a_time_to_change_what_came_with_one` in `tests/test_older_records.py`.

**What it costs.** A sender that mixes dated loads with undated replacements must add `as_of`.
