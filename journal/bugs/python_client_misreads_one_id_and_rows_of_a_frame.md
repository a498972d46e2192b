# The Python client answered for each letter of an id

**How it showed.** A later independent test of the clients and connectors found it. `client.preview("A1234")[0]` said that a patient who was held was not found.

**Cause.** That of [the frame's heading](python_erase_takes_a_frames_heading_for_the_patient.md).

**Fix.** The same check covers every method. `predict` also takes NumPy's numbers and pandas' NA, which had raised `TypeError`.

**Cost.** None.

**Tests.** `test_a_frame_or_a_dictionary_is_not_taken_for_its_headings` in `tests/test_whole_calls.py`.
