# An erasure let a failed layout or candidate take over

**Found by.** An independent test of the fixes to changes of model.

**How it showed.** A layout was held back because the learner's export raised on its shard. One request then erased eight patients. The layout took over at once, the old checkpoints were dropped, and without a base every prediction was refused. Release d5d8d780 did not have this fault.

**Cause.** Our [earlier fix](candidate_whose_every_export_raises_is_ready.md) read the failure from the shard's present checkpoint, so it was forgotten when the erasure deleted that. The same request had tainted every member in service, so the new layout seemed no worse.

**Fix.** One rule now covers this and [two](candidate_whose_members_are_all_unsound_is_ready.md) [related](layout_whose_shards_get_no_model_takes_over.md) bugs (`unlearn/src/train/soundness.rs`). Each member is put to the checks of a site that is to serve it, and to the budget. The verdict stands until the shard has another member. A shard that lost its member before any verdict, as after a restart, must be retrained first. Only sound members count towards the share that a site needs in order to answer.

The reason's text is not shown once its member is gone, since it may quote a risk that the member gave.

**Cost.** The job that trains a waiting Python member also loads it once. While a layout or candidate falls short, the scheduler loads each new member in service once too, to compare the two.

**Test.** `test_an_erasure_does_not_let_a_failed_layout_take_over`, which was seen to fail first.
