# An erasure stayed open if a learner's `restore` raised

**Who found it.** A test of the fixes to drafts and learners, on c5c58c2f.

**How it showed.** Erasures took a shard's septic stays, and never completed. One learner then raised in `restore`. Another raised in its last slice, and needed a scaler from its first.

**The cause.** An error of `restore` was not judged. And [the step on made-up rows](erasure_stays_open_while_own_train_raises.md) had the failed slice's number but no state, so it failed too.

**The fix.** An error of `restore` is judged like one of `train`. The made-up rows now come as a shard's do: in slices from the first to the one that failed, each given to a new learner that has restored the last one's state. So a `restore` that is broken for any state fails there too, and is tried again.

**What else was weighed.** Calling the one made-up step slice 0 never runs `restore`, nor the code of a later slice. A passing fault in either would then have cost a member.

**The cost.** Judging an error takes a further step for each earlier slice, on 4,096 rows and 1,024 more for each slice.

**The tests.** Both cases of `test_erasures_complete_when_the_error_comes_with_an_earlier_slices_state` were seen to fail first. `test_a_passing_fault_in_restore_costs_no_member` guards against the fix's excess.
