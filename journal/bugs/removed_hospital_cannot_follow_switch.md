# A removed hospital could not follow a switch of model

**How it showed.** The members switched to a Python learner that a removed hospital did not have. No erasure of that hospital's patients completed from then on.

**Cause.** A removed hospital retrained the federation's model before it attested, but no switch asks whether it can.

**Fix.** A removed hospital drops the checkpoints of every learner but `ridge`, which each site has built in, and trains no candidate (`stand_in_for` in `site/src/driver.rs`).
Nothing of its serves, so its attestations need only show that it has purged.

**Test.** `test_a_removed_hospital_attests_without_the_learner_that_the_others_switch_to` in `tests/test_workers.py`.

**Cost.** Its attestations name `ridge` checkpoints as replacements, which nobody serves. If the model had no base, it trains one once.

**What we did not do.** An engine that trains nothing at all would be cleaner, but every step of the scheduler assumes that one lineage leads.
