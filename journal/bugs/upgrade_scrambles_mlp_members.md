# An upgrade fed `mlp`'s members other inputs, under the same version

**Found by.** An independent test of the sites' engine.

**How it showed.** After an upgrade from 6881317d to d5d8d780, one version gave 0.89 for 0.06, and honest sites failed their audits.

**Cause.** [The inputs had moved](higher_lactate_lowers_the_risk.md), and the learner's identity rested on a version number that nobody had reason to raise. Members carried no sign of the code that made them.

**Fix.** When `mlp` is built, it trains a small network on six made-up stays and scores them. The digest of that goes into its identity, so other code starts other lineages. 23 bits of it, the *make*, go into each member, and a site refuses members of another make. The make lies in the spare bits of the count of rows, so earlier releases refuse the new members too, and cannot scramble them. A version that a site may have served before its upgrade, with members that it refuses since, is served under another name.

**What else was weighed.** Raising the version number alone would have left an upgraded site serving its neighbours' scrambled members. A longer header would have broken budgets that fit exactly. Members of 6881317d are sound, but cannot be told from those of d5d8d780. `ridge` keeps its identity: its risks are unchanged, and a new name would retrain every base and rename every standby. A Python learner's identity already covers its sample model.

**Cost.** Each site retrains its `mlp` members once. During a rolling upgrade it serves only the members of its own release, with `partial_model`.

**Test.** `tests/test_fixed_risks.py` opens checkpoints of d5d8d780 and demands the risks of 6881317d, to the bit. It fails with d5d8d780. `members_pass_neither_from_nor_to_a_release_that_knows_no_makes` tests the make. By hand, two sites were upgraded from d5d8d780 one at a time, with and without a base: each refused the other's members, and erasures completed at both. The renaming has no test.
