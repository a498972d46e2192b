# How does a scikit-learn pipeline reach a site?

**The problem.** The guide said that a learner may export any ONNX model that sites can serve. At 6881317d we tried seven ordinary classifiers, converted with skl2onnx as its own manual shows, and all seven failed `tamsin learner check`.
With the converter's defaults, each ended in a list of ONNX's operators. Without its `ZipMap`, four were told that "the size of a Scaler may depend on a patient's values", or the like, which is false.
The three with trees were told to use `tamsin.trees.export`, which does not take them. The true cause was that neither of a site's runtimes has the operators of ONNX-ML.

| option | why not |
|---|---|
| teach both runtimes ONNX-ML | Two implementations in Rust, of which one reads other hospitals' bytes. |
| ship ONNX Runtime | A library in C++ in every site, whose crash no site could contain. |
| export each kind of estimator ourselves | One exporter for each of dozens of classes, which follows their private attributes. |
| **let skl2onnx convert, and rewrite its eleven operators as tensor operators** | It inherits skl2onnx's gaps. |

Only the last was built. Of 53 pipelines, 44 pass the check. [The guide](../../docs/guides/scikit-learn.md#what-can-be-served) lists the other nine, each with its cause.

A learner could have saved its pipeline with pickle. But equal pipelines need not pickle alike, and few classifiers can go on from a saved state. So each step fits anew, and the state is empty.

## What went wrong on the way

- **A shard without a septic hour makes `fit` raise,** for most classifiers. A worker that raises is tried again for ever, so that shard's erasures would never have completed. Such a shard now gets a model that sites leave out.
- **We expected joblib's `sequential` backend to override `n_jobs=-1`.** A forest still asked for a pool of threads, whose lock is a file that a worker may not write. We now unset `n_jobs` in every step.
- **`KBinsDiscretizer` agreed in ONNX's reference evaluator and differed at a site,** 0.053 against 0.025. We blamed the rounding of its edges to 32 bits, mended that, and nothing changed.
  RTen's ArgMax takes the last of equal values, where ONNX says the first. It is now rewritten as TopK. The probe caught this, as it would for any other learner.
- **A scaler before boosted trees passed the check, and gave other risks for real patients:** for 157 of 2,000 hours, by up to 0.03, after 60,000 hours of training. skl2onnx multiplies by the reciprocal
  where scikit-learn divides, and these trees put their thresholds on values that recur. The probe's made-up values never lie on one. True division mends that. `RobustScaler` divides in 64 bits, which sites lack, so it is refused with trees.
- **`PCA(100)` cannot be fitted on the sample of 64 rows.** A larger sample would rename every learner that is installed, so the rows are repeated.
- **Editing the package renames every learner too.** So the two new modules are pinned like a library, only for learners that import them.

## The file of inputs

`tamsin learner inputs` could have read the site's own store. But no route gives out a record today, and whoever tunes has the source files anyway. So it reads those, and asks the site only whom to leave out.
The site notes everyone else in its audit trail before the file gets a row.
