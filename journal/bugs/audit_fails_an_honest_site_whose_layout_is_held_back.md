# An audit failed an honest site whose layout was held back

**Found by.** An independent test of the fixes to changes of model.

**How it showed.** A new layout was [held back](layout_whose_shards_get_no_model_takes_over.md), and the site was settled. Each audit then signed that the site had failed, for four checkpoints that its records did not give. Release d5d8d780 did not have this fault.

**Cause.** The audit expected other checkpoints only from a site that was at work or had a candidate.

**Fix.** The site says that a layout is waiting, and the audit treats that like a candidate. It passes in part, with exit code 3. A site that lies about this gains no more than one that claims to be at work.

**Cost.** Such a site gets no full pass until its layout takes over or is given up. The audit could retrain the waiting layout too, which we have not built.

**Test.** `test_an_audit_does_not_blame_a_site_for_the_checkpoints_of_a_layout_that_is_held_back` was seen to fail first.
