# An old backup wiped newer records from the mirror

**How it showed.** Both disks were emptied and loaded again, and an earlier backup of `data/` was then restored. Its frames won, and the mirror's newer ones were wiped.

**Cause.** Frames were ordered by a counter that starts again on emptied disks.

**Fix.** The counter now orders only frames that lie in the same folder (`store/src/open.rs`). Between the folders, the frame wins whose holding has built on more of the ledger,
which no restore of a site sets back. Before the other is wiped, the winner is given every hour that only the other has, except in a stay that the winner was sent whole.

**Test.** `tests::mirror::an_old_backup_does_not_outrank_a_newer_mirror` and `a_backup_and_a_mirror_that_each_have_part_of_a_patient_are_joined` in `crates/unlearn`.

**Cost.** The first start after such a restore reads both frames of each patient who differs, and needs room for those that it joins. No format changed.

**What remains.** If the ledger was lost as well, nothing says which of two values of one hour is the later. The backup's may then win, and `records_missing` reports it.
`tests::mirror::an_old_backup_does_not_outrank_a_newer_mirror_if_the_ledger_was_lost_too` is expected to fail.
