# A model that had seen no sepsis was served without a warning

**How it showed.** A hospital had loaded no septic hour, and served `mlp` members of its own without a base. Its predictions had no warning, although the model could not know what sepsis looks like. Nor had those of `ridge`.

**Cause.** A site judged a member only by its risks on the probe, and [left it out](../reviews/suspects-risks.md) if all of them were below 1e-12. A learner whose risks are less extreme passed.

**Fix.** Every member says in one bit whether it has learned from a septic hour. That follows from its checkpoints, so it is as exact under erasure as the rest. If nothing that a site serves has the bit,
each prediction, batch and card has the warning `no_sepsis_seen`. It is a warning and no refusal, since a new federation is in this state until its first septic patient.

**Test.** `depleted::a_model_warns_for_as_long_as_no_hospital_has_taught_it_a_septic_hour` in the federation tests, and `test_a_python_learner_is_served_with_a_warning_once_its_last_septic_patient_is_erased` in `tests/test_workers.py`.

**Cost.** Checkpoints of `mlp` and of Python learners have one more byte, so those members train again from nothing after the upgrade, to the same weights. Other hospitals learn whether a hospital,
or a shard that shares its member, has any septic hour. One septic hour ends the warning, though it makes no good model: `tamsin evaluate` must still judge that.
