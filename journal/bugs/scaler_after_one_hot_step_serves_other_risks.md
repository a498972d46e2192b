# A scaler after a one-hot encoder served other risks than were trained

**Who found it.** An independent test of clients and connectors.

**How it showed.** A pipeline of a one-hot encoder, a scaler and boosted trees passed `tamsin learner check`, and a site served 0.168 where the pipeline gave 0.030.

**The cause.** The encoder gives 64-bit floats by default, so scikit-learn widens the columns beside it and scales them in 64 bits. A site scales in 32, and recurring values fell on the other side of the trees' thresholds.

**The fix.** The check follows the width of the values through the pipeline, and refuses thresholds after arithmetic in 64 bits. The refusal names `dtype=np.float32`.

**What else was weighed.** Setting the encoder's type silently would change what an installed learner trains under the same fingerprint.

**What it costs.** If such a learner is installed, its members are left out until another is approved.

**The test.** The case with a `KBinsDiscretizer` of 64 bits in `test_a_refusal_names_its_cause`, in `tests/test_sklearn.py`.
