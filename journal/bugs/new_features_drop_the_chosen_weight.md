# New features dropped the chosen weight

**Found by.** An independent test of the sites' engine.

**How it showed.** One changed line of the features took a Python learner's weight from 0 back to `auto`.

**Cause.** Learners were compared by their settings, which have the sample model, and that depends on the features.

**Fix.** If the features change, only the fingerprints of the code are compared.

**What else was weighed.** Always comparing only those would keep the weight for new pretrained weights.

**Cost.** New pretrained weights that come with new features keep the weight.

**Test.** `test_other_features_keep_the_chosen_weight`.
