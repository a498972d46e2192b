# A slow candidate was never ready under steady erasures

**Found by.** An independent test of the fixes of loads, standbys and changes of model.

**How it showed.** The default learner served, and erasures came faster than a shard of the candidate was retrained. `tamsin model switch --wait` did not end.

**Cause.** Our [earlier fix](new_layout_takes_over_without_its_members.md) asked for as great a share of the members as is in service. The default learner subtracts, and never lacks one.

**Fix.** A candidate needs no more members than the site needs in order to answer: nine tenths, or its `min_serving_share`, or none at a weight of 0.

**Cost.** The finder's case, with two shards and no setting, still waits, and the guide says so. A switch there would replace a model that answers with one whose predictions are [refused](storm_loses_accuracy_silently.md#the-default-is-to-refuse), against promise 31. That holds for a candidate that would serve while retraining too, which needs `--force` then.

**Test.** `test_a_site_that_needs_no_members_stays_ready_while_its_candidate_lacks_some`.
