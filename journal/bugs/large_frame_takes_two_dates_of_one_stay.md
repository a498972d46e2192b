# A large frame gave one stay two dates

**How it showed.** An independent test of the clients and connectors found it. The two dates fell into different pieces, and the site took the second, with a mistyped year, for a correction.

**Cause.** No request had both rows.

**Fix.** For [the check](python_load_with_bad_cell_is_applied_in_part.md), the client regroups the rows so that the site sees each stay whole.

**What else was weighed.** Comparing dates in Python would repeat the site's reading of text, numbers and timestamps.

**Cost.** One more grouping of the frame. A patient whose id is spelt with and without its system still counts as two in that grouping.

**Tests.** `test_two_dates_of_a_stay_refuse_a_frame_that_goes_in_pieces` in `tests/test_whole_calls.py`. It fails on the last release.
