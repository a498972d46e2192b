# A storm kept new records from being trained

**How it showed.** With `threads = 1` and members that are replayed, erasures kept arriving for one shard. New records of another shard were stored, but were not in its member until the erasures paused.
Nor were new records in an earlier slice of the same shard.

**Cause.** A replay for an erasure always came before one for a load, and began at the last clean checkpoint even if a load had outdated it (`train/replay_queue.rs`).

**Fix.** While both wait, loads earn one slice for every 20 that are trained for erasures. A shard that waits only for loads takes that turn in the queue. A shard that is being replayed saves
its turns up, until they pay for beginning at the outdated slice.

**Test.** `a_storm_in_one_shard_leaves_another_a_turn_at_the_only_thread` and `a_storm_in_a_shards_last_slice_leaves_its_first_a_turn` in `tests::unblocked` of `crates/unlearn`.

**Cost.** While loads wait, erasures get about a tenth fewer slices at worst. [The forecasts](../../docs/slow-models.md) have no loads and are unchanged, so that comes on top of them. No fence or purge waits for it.
