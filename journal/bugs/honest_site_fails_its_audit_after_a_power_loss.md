# An honest site failed its audit after a power loss

**Found by.** An outside test of proofs, on a disk that loses unsynced writes.

**How it showed.** A power loss tore a checkpoint that was not its shard's last. The site called itself settled, and every audit signed "FAILED" until a load happened to replace that slice.

**Cause.** Checkpoints are never synced, since they can be recomputed. But a start read only each file's label, and took the file into use if one of its two labels was sound.

**Fix.** A start reads every checkpoint, and judges it by the very function that the audit uses (`file::is_whole`). A damaged file is deleted, and its shard is trained again from there. The later checkpoints serve meanwhile, as they do after a load.

**What else was weighed.** Syncing each checkpoint would slow every erasure, and would not help against rot. Comparing only the two labels misses a torn middle. Treating the file as missing would have taken the shard's member out of service until it was retrained, which can take days.

**Cost.** A start reads and hashes all checkpoints once. With 57 MB in about 1,000 cached files, the median of six starts went from 0.48 to 0.61 seconds of processor time, in a development build on a busy machine. From a cold disk it takes as long as reading them. A file that rots while the site runs still fails an audit until the next start.

**Test.** `a_start_replaces_any_checkpoint_that_a_power_cut_has_torn` in `crates/unlearn/src/tests/damage.rs` tears each file of a chain in three ways, and demands the bytes of the sound disk.
