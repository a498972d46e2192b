# A copy from before a write-off put removed hours in the model

The cases under "What is left" have [since been fixed](../decisions/what-an-old-copy-cannot-prove.md).

**Found by** [our own test of restored copies](../decisions/which-hour-is-newer.md). A review of the known issues showed that we had weighed only dropping against keeping.

**How it showed.** An hour was removed, the disks were lost, and what the resend lacked was written off. An older backup then brought the hour back, and the site trained on it under `records_missing`.

**The cause.** A frame had only one set of rows, and training read them all.

**The fix.** At each welcome, the site looks for the confirmed checksum in any older frame that has more rows. It moves the other rows from the frame's body to its notes (`TRG3`).
Training reads only the body, while loads, previews and erasures read both. A load of such an hour, or another write-off, puts it back. So does a ledger that confirms the old frame again.

**What else was weighed.** Setting the whole patient aside would also take confirmed rows out of the model. Giving the rewritten frame a new holding would make the ledger expect the surplus rows, so that the right backup would then count as incomplete. The frame therefore keeps its holding.

**The second fix.** If the copy also lacks a confirmed row, the checksum cannot be found in it, and it looked like any old backup. A write-off now leaves a mark in the patient's holding, in the last place for a lost checksum, and later holdings inherit it.
A copy without the ledger's mark has all its hours of that patient kept from training, until each is sent again or the checksum is found. To do that for every old backup would empty the model after an ordinary restore.

**The cost.** Such frames are read at each start, and a copy's confirmed rows may wait outside the model with the others. The mark adds 28 bytes to a seal, which shows hubs that there was a write-off. Such a patient has room for two separate losses in place of three.

**What is left.** Earlier releases left no mark, so a copy from before their write-offs is trained on, under the alarm, while it lacks a confirmed row. Its bytes are those of any old backup. That has an expected failure in `tests/test_earlier_records.py`.
Training does not wait for the first comparison, so a version from just after the restore may have those hours. That has no test.

**The tests.** Those about a write-off in `tests/test_restored_copies.py`. The one in which the copy lacks another hour was seen to fail. As an expected failure it had demanded that just the confirmed hour is trained on. No site can know which that is, so it now demands that neither is until the confirmed one is sent.
