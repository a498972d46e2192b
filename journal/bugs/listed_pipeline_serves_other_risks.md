# A listed pipeline was served with other risks than its own

**Found by.** An independent test of the sites' engine.

**How it showed.** A `PowerTransformer` before boosted trees passed the check and the probe, but real hours got other risks.

**Cause.** The transformer rounds otherwise in ONNX, and the trees' thresholds lie on values that recur.

**Fix.** `rounding.py` walks the fitted pipeline, and finds any step with thresholds behind a step that is not known to be exact. The check refuses it. At a site the worker sends a reason in place of the export, so the member is left out and named, and erasures complete. The sample's model is exported as ever, since model specs pin it.

**What else was weighed.** We fitted pipelines on 20,000 real hours and compared 10,000 others in ONNX Runtime, which is not a site's runtime. Before boosted trees, a power transformer changed 637 risks and a PCA of five selected inputs 4,586, by up to 0.29. The three exact scalers and products of two changed none. Nor did a PCA of all inputs or a `Normalizer`; they are refused too, since nothing assures it for other records. Moving the thresholds would only have moved the errors. Isotonic calibration differed in one hour by 0.00002, and is still served.

**Cost.** Such pipelines are refused. An installed one serves no member until the hospitals change the learner.

**Test.** `tests/test_sklearn.py`: the refusal of that pipeline, and `test_an_installed_pipeline_whose_export_is_inexact_is_left_out_and_its_erasures_complete`. Both fail with d5d8d780. The finder's script stops at `init`, which refuses its learner; the second test judges the same harm for an installed one.
