# A long list of linked ids stalls the leader

**How it showed.** 50,000 patients had six identifiers each, and one request named one of each. On a busy machine with leases of 5 s, the other hospital's predictions and erasures got 503 for over half a minute.

**The cause.** The site sent the list as one call, and the leader erased 300,000 identifiers in one step. It renews no lease during a step. Without a review, the site cannot know what the links will add.

**The fix, in part.** An id without a review counts as ten identifiers, so a call has 5,000 of them. The same list then took 17 s, in steps of about 3 s at most, and no prediction was refused.

**Still open.** Persons with dozens of identifiers each still make a step of up to 300,000. The leader should stop sooner and go on in the next entry, but today it can only stop with a 503,
which an honest storm would then get too.

**The tests.** `bounds::a_long_list_reaches_the_ledger_in_steps_between_which_leases_are_renewed`. In `crates/protocol`, `one_step_erases_no_more_identifiers_than_a_call_may_name` is expected to fail.

**The cost.** A list of 50,000 takes ten entries instead of one, and a 503 can come after some of them are accepted. It is safe to send again, as before.
