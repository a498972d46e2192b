# A hospital was ready for a learner that it could not start

**How it showed.** A hospital had no records when a candidate was proposed, and loaded some later. It stayed ready, the switch needed no `--force`, and its erasures no longer completed.

**The cause.** Its empty shards had been trained to the end without a worker, and a shard that had once been finished was finished for good.

**The fix.** A candidate is not ready while a shard is [untrained](untrained_shards_count_as_serving.md), nor while its training is failing. A new layout waits for untrained shards too.
A hospital that still has no records starts no worker, so each report of progress also asks whether the learner is installed there.

**The test.** `a_candidate_that_was_ready_with_no_records_is_not_ready_until_it_has_trained_some` in `crates/unlearn`, and
`test_a_hospital_with_no_records_is_not_ready_for_a_learner_that_it_lacks` in `tests/test_workers.py`.

**The cost.** A site can go from ready to not ready. A hospital with no records must install the learner before a switch. Only its settings are read, so an installation that has broken since shows with its first records.
