# A long list of linked ids stalls the leader

**How it showed.** 50,000 patients had six identifiers each, and one request named one of each. On a busy machine with leases of 5 s, the other hospital's predictions and erasures got 503 for over half a minute.

**The cause.** The site sent the list as one call, and the leader erased 300,000 identifiers in one step. It renews no lease during a step. Without a review, the site cannot know what the links will add.

**The fix.** An id without a review counts as ten identifiers, so a call has 5,000 of them. The same list then took 17 s, in steps of about 3 s at most, and no prediction was refused.

Persons with dozens of identifiers each still made a step of up to 300,000. So the leader now takes only as many of a call's first orders as reach 50,000 identifiers, and answers for those.
The site sends the rest again. A reviewed call is always taken whole, because it names all its identifiers.

**The tests.** `a_long_list_reaches_the_ledger_in_steps_between_which_leases_are_renewed` and `a_list_that_links_make_too_long_for_one_step_is_accepted_whole` in the federation tests,
and `one_step_erases_no_more_identifiers_than_a_call_may_name` in `crates/protocol`. The steps of such large persons were counted, not timed.

**The cost.** A list of 50,000 takes ten entries or more instead of one, and a 503 can come after some of them are accepted. It is safe to send again, as before.
The leader walks each person once more, and its reply to a site may cover only the start of a call.
