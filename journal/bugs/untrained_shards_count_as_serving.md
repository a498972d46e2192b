# A shard that had never trained counted as serving

**How it showed.** A model without a base answered from one member of four, said "4 of 4 shards", and gave no warning.

**The cause.** An empty shard has a whole chain of checkpoints that saw nothing. A load replaces checkpoints one by one and withdraws none, so that chain stayed in service until the shard had trained.

**The fix.** A head that has seen no record is out of service while its shard has anything left to train. That holds for the base too. A head that has seen some records
still serves while later loads are trained. A site also no longer takes a hospital for one that does not contribute because only its empty shards are in service.

**The tests.** `a_shard_that_was_empty_does_not_serve_until_it_has_trained_its_first_records` in `crates/unlearn`, and `extent::tests` in `crates/site`.

**The cost.** While a hospital trains its first records, predictions can have `partial_model`, or be refused under `min_serving_share`.
