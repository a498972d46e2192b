# A storm keeps new records from being trained (open)

**How it shows.** With `threads = 1` and members that are replayed, erasures keep arriving for one shard. New records of another shard are stored, but are not in its member until the erasures pause.
More threads only need more shards in the storm. No erasure waits for this, and the base has threads of its own.

**Cause.** A replay for an erasure always comes before one for a load (`train/replay_queue.rs`).

**Why it is open.** Giving loads a share of the turns takes it from erasures, and so changes every forecast of [the 72 hours](../docs/slow-models.md). It was not tried, because those would all have to be measured again.

**Test.** `tests::unblocked::a_storm_in_one_shard_leaves_another_a_turn_at_the_only_thread` in `crates/unlearn`, which is expected to fail.
