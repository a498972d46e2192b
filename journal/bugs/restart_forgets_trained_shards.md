# A restart threw trained shards away

**How it showed.** Sites with a slow learner were restarted one by one while new records waited to be learned. Predictions were refused until every shard had been trained from nothing.

**Cause.** A running site serves a checkpoint that loads have outdated, but a starting one kept only those that matched its present records.

**Fix.** A start also keeps each shard's outdated checkpoints, up to the first that saw a patient who is no longer held. They serve until a run overwrites them, as they did before the restart.
A file's name now gives the root of its chain, so that no other learner's or layout's file is taken, and its rows.

**Test.** `tests::restart` in `crates/unlearn`. It also demands that the settled shard is exact, and that an erasure still removes such a checkpoint.

**Cost.** Names of checkpoint files are longer. Older files are still read, and are kept only if they match the records. An earlier release would recompute the newer ones.
