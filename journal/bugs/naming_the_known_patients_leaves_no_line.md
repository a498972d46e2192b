# Naming the known patients left no line in the trail

**Found by.** An outside test, by reading.

**How it showed.** `POST /v1/records/known` says how many of the named patients the site holds, and can bring them back into the model. Unlike every other look-up, it was not in the audit trail.

**Fix.** It notes them as `looked_up`, with the detail "known patients".

**Cost.** A hospital that lists all its patients adds their pseudonyms to its trail once.

**Test.** `test_naming_the_known_patients_leaves_a_line` in `tests/test_holders.py`.
