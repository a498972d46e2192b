# An empty shard passed for a member under a reprieve

**Found by** our own test of a first training, once members were handed over by default.

**How it showed.** A hospital got its first records, and one of its patients was erased while they were being trained. The other hospital then counted one shard of one, and not of two, so it would have refused nothing.

**The cause.** The reprieve kept the shard's last checkpoint in service, which was that of the empty shard. Serving while retraining had this fault before.

**The fix.** A checkpoint that has seen no record is not kept.

**The test** is `a_first_training_stops_the_others_only_if_its_hospital_is_not_small` in `crates/tamsin/tests/federation/depleted.rs`.

**The cost.** None.
