# A layout that was held back took over after a lost disk

**Found by.** An independent test of the fixes to changes of model.

**How it showed.** A hospital's own layout was [held back](layout_whose_shards_get_no_model_takes_over.md). The site lost `data/`, and its records were sent again. It then trained only that layout, and without a base it refused every prediction.

**Cause.** Only `data/` said which layout had served.

**Fix.** While a site's own layout leaves it too few sound members to answer, it also trains the federation's. That takes over if the site can answer with it. The own layout then waits as before, and takes over once it has its members.

**What else was weighed.** The site could have set its layout aside until its next start. But the first part of a resend would then have decided the layout for good.

**It went too far at first.** The site also left a layout whose members were only trimmed for the budget, and `members_that_their_hospital_trims_do_not_count_as_serving` failed. Such a layout now stays, as before, and that test is unchanged.

**Cost.** Such a site trains two layouts, and refuses until the second is ready. A site that can answer from its base keeps its own layout, and so lacks the members that it had before the loss.

**Test.** `test_a_layout_that_was_held_back_gives_way_again_after_a_lost_disk_until_it_has_members` was seen to fail first.
