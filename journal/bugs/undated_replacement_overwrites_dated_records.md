# A replacement without a time overwrote dated records

**Found by** a reading of the code and the journal.

**How it showed.** An old whole stay that was sent with `?replace=true` and no time replaced newer values that had come with one.

**The cause.** The flag was taken for the sender's word that the stay was up to date.

**The fix.** It needs `as_of` to change an hour that came with a time. It may still remove a stay altogether, as the runbooks do for one that is misfiled.

Labels without a time had a like fault: beside a dated export, they replaced labels of a later time. We first meant to leave that, since a frame did not say whether its labels' time was stated or was that of their arrival, and comparing with either would refuse a job's second correction in one day.
The frame now also keeps the stated time, at the end of its notes. Undated labels need an export that is at least as late.

**The tests** are `test_a_replacement_needs_a_time_to_change_what_came_with_one` in `tests/test_older_records.py`, and `test_labels_without_a_time_replace_dated_ones_only_with_a_later_export` in `tests/test_fhir_series.py`.

**What it costs.** A sender that mixes dated loads with undated replacements must add `as_of`. A dated stay takes about 25 bytes more. Labels that an earlier release stored are guarded once they have been sent again with a time.
