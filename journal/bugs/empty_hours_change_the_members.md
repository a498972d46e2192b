# Rows without a measurement changed the members

**Found by** an outside test of members, on real processes of 0718e156.

**How it showed.** Two federations had the same stays, one of them with a row for every hour. With trees they had other risks, and with `mlp` another version.

**The cause.** A patient who had only empty rows took a rank, which decides who is held out. The score in the checkpoint of `mlp` counted every row.

**The fix.** Stays without a measurement are dropped before the ranks are given, and a score counts measured rows. Model specs ask for this with `skip_unmeasured`, and every new one does, as does every new Python learner's.

**The test** is `patients_and_hours_without_a_measurement_have_no_say_in_who_is_held_out` in `crates/tamsin/tests/federation/empty_hours.rs`.

**The cost.** A model that is in use keeps its bits, and so this dependence, since either set of risks is sound. `--setting skip_unmeasured=true` ends it, and trains the members again.
