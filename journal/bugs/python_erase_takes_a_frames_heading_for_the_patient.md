# The Python client erased a frame's heading

**How it showed.** An independent test of the clients and connectors found it. `client.erase(frame)` erased the id `patient_id`, and returned. `client.link` of dictionaries linked their keys.

**Cause.** Each method called `list` on its argument, and at most guarded against a string.

**Fix.** Every method takes its lists through `python/src/tamsin/arguments.py`, which raises `TypeError` for a string, a frame, a dictionary, or an id that is not text.

**What else was weighed.** Taking the frame's `patient_id` column would drop a hospital's column beside it.

**Cost.** None for a caller who passes lists, arrays or columns.

**Tests.** `test_a_frame_or_a_dictionary_is_not_taken_for_its_headings` in `tests/test_whole_calls.py`. It fails on the last release.
