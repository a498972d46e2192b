# A mirror from a lost history passed for newer than the ledger

**Fixed since** by [naming ancestors](../decisions/which-copy-is-newer.md), which replaced the epochs and the tests that this page names.

**How it showed.** A tester of the latest fixes had a site and the ledger lose their disks, recovered, and sent the records again. Then the site's mirror came back from a snapshot that was older than that loss.
With an empty `data/` the site served with 100 of its 180 records. With a whole `data/` the mirror undid 100 confirmed corrections. `records_missing` was false both times. An old `data/records` in a current folder did the same.

**Cause.** The revisions of a patient's checksum began again at one after the joint loss, so an old checksum seemed to be built on the new one. [The earlier fix](backup_from_lost_history_passes_for_newer.md) knew such records only by an old head in the recovery log, which a mirror lacks.

**Fix.** Each loss of the ledger begins a new epoch, and a load that changes a patient counts on from at least the epoch times 2^20. So every checksum from a lost history is earlier than any that is made in a later epoch, wherever it turns up.

**Tests.** `losses::a_resend_after_a_joint_loss_*` in `crates/protocol/tests/leader`, and `recovery::records_from_before_a_joint_loss_*` with real processes. Both fail with the fix switched off.
`losses::a_later_epoch_does_not_make_up_*` guards against the opposite mistake.

**Cost.** No format changes, and older frames and seals mean what they did. After a recovery, a checksum takes a few bytes more where its numbers are stored with variable length.

**What is left.** Patients who were sent again under an earlier release keep their low revisions until a load changes them, and so do those who were [sent again before the recovery](resend_before_halt_recurs.md). The earlier fix stays for their sake, and covers backups of the whole of `data/` only.
Nothing in such a checksum says in which epoch it was made. `losses::a_resend_under_an_earlier_release_*` shows that, and is expected to fail.
[Epochs themselves can go back](mirror_from_higher_epoch.md). Revisions can also still recur after 4,000 recoveries, or a million loads of one patient in one epoch.
