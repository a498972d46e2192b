# What may a site assume of an old copy of its records?

Two open bugs had one cause. Where the bytes could not tell a harmless old backup from a harmful one, the site assumed that it was harmless, so that an ordinary restore would stay quiet. It now assumes nothing, and we narrowed whom that costs.

## A clock that went back

**The problem.** A frame that was lost and sent again cannot name its ancestors. Any older copy may then be an ancestor, or a rival from an abandoned history. [The site's clock decided](../bugs/correction_is_dropped_after_a_clock_went_back.md), so a rival's correction was dropped in silence if its clock had been behind.

**The rule.** Such a copy is judged like any other. An hour in which it differs is dropped in silence only if both loads stated times, or if the machine's own list of runs orders them. Otherwise the confirmed value stays, and `records_missing` lasts until the hour is sent again.
This removed a branch from `judge` in `store/src/sendings.rs`. Reading for other clocks found the same fault for dates of admission, which now follow the same rule.

**The cost.** We had feared an alarm after each restore of an old backup beside a whole mirror. It takes more than that: a patient whose frame was once lost, an hour that was corrected without a time, and a reboot. No test of restored copies or random histories had to change.

**What is left.** A site that ran on another machine with a slow clock, while this machine stayed up, leaves the same list of runs as one that ran here before the boot.
And where two histories have sent an hour the same value without a time, the clock still chooses which load a third copy is compared with. That copy's real correction can then win over a repeat, as it would in one history if it came last.

## A write-off that left no mark

**The problem.** [A copy that missed a write-off stays out of the model](../bugs/copy_from_before_a_write_off_is_trained_on.md), by a mark in the ledger. Releases up to d5d8d780 left none. We had concluded that such a copy has the bytes of any old backup.

**That was wrong.** Its frame names the format that wrote it. No site goes back to an earlier release, so every write-off after a frame of 58204880 has a mark. Only an older frame can have missed an unmarked one.

| option | why not, or why |
|---|---|
| Leave out every patient who is missing records | It takes each patient who was loaded since the last backup out of the model, after every restore, for ever. |
| Mark every patient in the ledger at the upgrade | It rewrites every frame and seal, for a restore that may never come. |
| **Leave out a frame of an unmarking format while it lacks confirmed rows** | It concerns only patients who must be sent again anyway, and dies out as old frames are rewritten. |

**Two more faults turned up on the way.**

- A frame that already kept hours apart forgot them if it came back as a backup after further loads. It now keeps them.
- Training began before the first comparison, so a version from just after a restore could have the hours. It now waits for that comparison, but only if a frame may have missed a write-off. The test demands that `rows_trained` is 0.

**The tests.** `a_clock_that_went_back_drops_no_correction_after_a_lost_disk_and_a_reboot` and `a_clock_alone_drops_no_date_of_a_copy_that_may_be_old` in `crates/store`, `test_an_hour_that_an_earlier_release_wrote_off_stays_out_of_the_model` in `tests/test_earlier_records.py`,
and `test_an_hour_that_was_given_up_stays_out_when_its_frame_comes_back_as_a_backup` in `tests/test_restored_copies.py`. The last two failed with 58204880, and the first was an expected failure there.
