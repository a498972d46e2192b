# How can a certificate name a checkpoint whose label is damaged?

*Overturned in part: two labels in one file were [not enough for a contributed checkpoint](#a-contributed-checkpoint-outlives-its-file).*

**Problem.** A checkpoint's file says whom it has seen in one [label](checkpoints-that-know-whom-they-saw.md). In simulator seed 5013356 a site restarted
with a file whose label it could not read. The file waited in the trash until an erasure came, and was deleted without being named. The guarantee
had been narrowed to allow that, and the simulator's oracle excused every file of an earlier run once the disk had met any fault.

| option | why not, or why |
|---|---|
| Name the file for every erasure that finds it | A certificate would retire checkpoints that never saw the patient, which breaks the other half of the promise. |
| Work the label out again from the records | That fails for a checkpoint that is out of date, which is the case that labels exist for. |
| Only delete the file at the start | It keeps the promise to the letter, but one flipped bit still costs a certificate a name. |
| **Write the label at both ends, and delete at the start a file that has lost both** | Damage to either end costs nothing. A file without any label is lost like one on a lost disk, and is gone before an erasure can arrive. |

The second copy costs 16 bytes for each patient that the checkpoint has seen. The files' format is now `v3`; a site that finds older files
deletes them and trains them again.

**The oracle is stricter.** Its excuse is deleted, and it now recognises a file whose length field is damaged. Seeds 0 to 19,999 and 5,000,000 to 5,049,999 pass.

**The seed no longer tells its story,** because the place of a flipped bit depends on the file's length. So two scripts in `crates/unlearn/src/tests/retirement.rs`
pin it: one damages each part of each end before a restart, and one damages both ends.

## A contributed checkpoint outlives its file

An outside reader then got two certificates that passed `verify --strict` and lacked the contributed checkpoint. In one, both labels were damaged while the site was down.
In the other the state was, so the restarted site dropped the file, and the erasure came during the replay. The list of contributed checkpoints lived only in memory,
and a restart took the empty list for "nothing was contributed". The same reading found that mistake, **taking what is absent or unread to be in order,** in
[the warnings](when-a-risk-is-doubtful.md#what-is-absent-is-not-in-order) and [the audit](auditing-a-running-site.md#which-files-does-an-audit-read).

| option | why not, or why |
|---|---|
| Ask the ledger for the last manifest | It has the digests, but not whom they saw. Naming them for every patient of the shard would retire too many. |
| Save the labels in the purge job | That runs after the contribution has been reported, so a kill in between loses them. |
| **Give each contributed label a file in `data/contributed/` before the contribution is reported** | The file has the label twice, and goes through the same trash as checkpoints once a replacement as long has been contributed. |

A contribution now costs one unsynced write for each shard that changed, of 32 bytes for each patient in it; its time was not measured. A label is lost only if both ends
of its own file are, as on a lost disk, and the checkpoint's file is unusable too. The planted bug `restart-forgets-the-contribution` pins this.
