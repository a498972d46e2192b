# A list that erased 40 patients said that it erases nobody

**Found by.** An outside test of proofs.

**How it showed.** A list was sent before its patients were loaded, and its draft was cancelled. Sent again and approved, it erased all 40. `tamsin erase` printed that beside "it erases nobody's records", and exited with 4.

**Cause.** A list kept its first count for good. That is right once it is requested, since a later count finds its patients erased, but not while it is a draft. A draft that was approved after the load, with no cancellation, had the same fault.

**Fix.** Each count replaces the last until the list is requested, and an approval counts the list again if its sender had it counted. For the trails of earlier releases, a count of nobody gives way to the list's erasures.

**Cost.** Such an approval asks the hub for one more preview.

**Test.** `test_a_list_whose_patients_were_loaded_while_it_waited_has_the_reach_of_its_erasures` in `tests/test_misleading_lists.py`.
