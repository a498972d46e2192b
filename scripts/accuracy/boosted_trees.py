"""Compares the default learner in 40 hospitals with a tuned LightGBM on the same inputs, all pooled.

    cargo build --release
    python scripts/accuracy/boosted_trees.py DATA

DATA has icu-a.parquet and icu-b.parquet. This takes some twenty minutes on eight cores.
"""

import argparse
import io
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import cohort
import lightgbm
import numpy as np
import pandas as pd
from federated import tamsin, trial
from sklearn.metrics import average_precision_score, roc_auc_score

VALIDATION_FOLDS = [4, 5]
RESAMPLES = 200
# Every tree sees all the septic hours and a fresh sixth of the others.
COMMON = {
    "objective": "binary",
    "metric": "auc",
    "learning_rate": 0.025,
    "max_bin": 127,
    "neg_bagging_fraction": 1 / 6,
    "bagging_freq": 1,
    "num_threads": 1,
    "verbose": -1,
}
GRID = [
    {"num_leaves": leaves, "feature_fraction": share, "min_data_in_leaf": least, "lambda_l2": ridge}
    for leaves in (16, 48)
    for share in (0.25, 0.5)
    for least, ridge in ((300, 100), (600, 400))
]


def inputs(path):
    """What Tamsin's own code makes of each record."""
    with tempfile.TemporaryDirectory() as scratch:
        out = Path(scratch) / "inputs.parquet"
        tamsin("learner", "inputs", path, out, "--public", "--monotone", "--every-hour")
        return pd.read_parquet(out).drop(columns=["patient", "stay", "hour", "label"]).to_numpy()


def tuned(x, y, is_validation):
    """The best of the grid on the validation patients, trained again on everyone."""

    def score(settings):
        data = lightgbm.Dataset(x[~is_validation], y[~is_validation])
        validation = data.create_valid(x[is_validation], y[is_validation])
        stop = lightgbm.early_stopping(200, verbose=False)
        trees = lightgbm.train(COMMON | settings, data, 3000, valid_sets=[validation], callbacks=[stop])
        auroc = trees.best_score["valid_0"]["auc"]
        print(f"{settings}: {trees.best_iteration} trees, validation AUROC {100 * auroc:.2f}", flush=True)
        return auroc, trees.best_iteration, settings

    with ThreadPoolExecutor() as pool:
        _, rounds, settings = max(pool.map(score, GRID), key=lambda scored: scored[0])
    # More patients bear more trees.
    return lightgbm.train(COMMON | settings, lightgbm.Dataset(x, y), int(rounds / np.mean(~is_validation)))


def gaps(test, ours, theirs):
    """Their AUROC less ours, on each of many resamplings of the patients."""
    random, patient = np.random.default_rng(1), pd.factorize(test.patient_id)[0]
    count = patient.max() + 1
    for _ in range(RESAMPLES):
        weights = np.bincount(random.integers(count, size=count), minlength=count)[patient]
        aurocs = [roc_auc_score(test.SepsisLabel, risks, sample_weight=weights) for risks in (theirs, ours)]
        yield 100 * (aurocs[0] - aurocs[1])


def main(data):
    records = cohort.read(data)
    is_test = records.fold.isin(cohort.TEST_FOLDS)
    training, test = records[~is_test], records[is_test]
    with tempfile.TemporaryDirectory() as scratch:
        training_file = cohort.write(training, Path(scratch, "training.parquet"))
        test_file = cohort.write(test, Path(scratch, "test.parquet"))
        with trial(training, test) as running:
            running.federation.settle()
            answers = (tamsin("predict", running.federation.folder / path.stem, path) for path in running.held_out)
            table = pd.concat(pd.read_csv(io.StringIO(answer)) for answer in answers)
        ours = test.merge(table, on=["patient_id", "hour"], validate="1:1").risk
        is_validation = training.fold.isin(VALIDATION_FOLDS).to_numpy()
        theirs = tuned(inputs(training_file), training.SepsisLabel.to_numpy(), is_validation).predict(inputs(test_file))

    for name, risks in [("Tamsin", ours), ("LightGBM", theirs)]:
        auroc, auprc = (100 * area(test.SepsisLabel, risks) for area in (roc_auc_score, average_precision_score))
        print(f"{name:10} AUROC {auroc:.2f}  AUPRC {auprc:.2f}")
    low, high = np.percentile(list(gaps(test, ours, theirs)), [2.5, 97.5])
    print(f"LightGBM's lead in AUROC, 95% interval: {low:.2f} to {high:.2f}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("data", type=Path)
    main(**vars(parser.parse_args()))
