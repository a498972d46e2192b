# A rounded number was stored as a date

**How it showed.** An independent test that followed leads from other tests and from a review of the design found it. 20240317 in a column of 32-bit floats is 20240316, and the site stored that day.

**Cause.** The number was widened before its digits were read.

**Fix.** A date in such a column refuses the load. A column that is all NaN still loads.

**Cost.** None.

**Tests.** `test_a_frames_types_are_read_as_they_are_meant_or_refused` in `tests/test_whole_calls.py`. It fails on the last release.
