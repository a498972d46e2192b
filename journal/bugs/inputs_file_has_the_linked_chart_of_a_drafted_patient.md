# A file of inputs had the linked chart of a patient in a draft

**Who found it.** An outside test of the clients.

**How it showed.** A list waited for a second person, and an older chart was then linked to one of its patients. `tamsin learner inputs` wrote that chart's hours to a file that no erasure reaches.

**The cause.** The site compared only the ids that the draft had when it was made.

**The fix.** It also asks whom each waiting list would erase now.

**The test.** `test_a_chart_that_is_linked_to_a_waiting_list_is_not_cleared_for_a_file` in `tests/test_strangers.py`.
