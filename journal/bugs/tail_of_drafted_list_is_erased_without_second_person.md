# The end of a drafted list was erased without a second person

**How it showed.** An independent test of the clients and connectors found it. Under a limit of 100, a wrong file of 50,003 ids became a draft and was cancelled. Its last three patients had been erased at once.

**Cause.** `tamsin erase`, the Python client and a registry cut a list into parts of 50,000. The site ruled on each part by itself, and a drafted part uses none of the limit.

**Fix.** A list of several parts is ruled on whole before any part is sent, and then every part goes with `draft_only`. For a registry the site does this itself. The two clients add up the `allowance` that each part's preview gives.

**What else was weighed.** Drafting only the parts after the first draft is simpler, but under a limit above 50,000 it erases the first part. Counting open drafts against their author's limit would also hold up her next urgent request for one patient.

**Cost.** Under a limit, a list of over 50,000 is previewed before it is sent. Without one, the clients preview a single id to learn that. An id that is in two parts counts twice in the clients' sum. If another request of the same person uses up the limit while the parts are being sent, the earlier parts have been erased by then.

**Tests.** `test_no_part_of_a_list_that_is_over_the_limit_is_erased` in `tests/test_second_person.py`, for all three ways in and for limits on both sides of 50,000.
