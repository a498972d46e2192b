"""Compares python/examples/trees.py over the base, in 4 hospitals, with a tuned LightGBM on all their patients.

    cargo build --release --bins --examples
    python scripts/accuracy/trees_over_base.py DATA CACHE

DATA has icu-a.parquet and icu-b.parquet. Each quarter of the patients is held out in turn, and each hospital is judged on
those from its own source. CACHE keeps LightGBM's risks, which take most of the time, and the federations' risks.
"""

import argparse
import contextlib
import io
import sys
import tempfile
from pathlib import Path

import cohort
import lightgbm
import numpy as np
import pandas as pd
from boosted_trees import COMMON, inputs
from federated import Federation, tamsin
from sklearn.metrics import roc_auc_score

HOSPITALS_A_SOURCE = 2
# What the grid of boosted_trees.py chose without the first quarter.
POOLED, POOLED_TREES = {"num_leaves": 16, "feature_fraction": 0.25, "min_data_in_leaf": 600, "lambda_l2": 400}, 990
TREES = f"{sys.executable} -m tamsin.worker {cohort.ROOT}/python/examples/trees.py"
# With every member fenced, a hospital serves the base alone, to the bit.
MODELS = {"base": [], "base with trees": ["--worker", TREES]}


def pooled(training, test_file, scratch):
    x = inputs(cohort.write(training, scratch / "training.parquet"))
    trees = lightgbm.train(COMMON | POOLED, lightgbm.Dataset(x, training.SepsisLabel.to_numpy()), POOLED_TREES)
    return trees.predict(inputs(test_file))


def federated(training, test, flags, scratch):
    """Two rows of risks. In each, every patient is scored by one of the hospitals of their source."""
    homes = []
    for source, records in training.groupby("source"):
        for _, hospital in records.groupby(pd.factorize(records.patient_id)[0] % HOSPITALS_A_SOURCE):
            homes.append(source)
            cohort.write(hospital, scratch / f"records/site-{len(homes)}.parquet")
    risks = np.zeros((HOSPITALS_A_SOURCE, len(test)))
    with tempfile.TemporaryDirectory() as folder, contextlib.closing(Federation(Path(folder, "net"), len(homes), *flags)) as net:
        net.start()
        tamsin("load", net.folder, scratch / "records")
        net.settle()
        for place, source in enumerate(homes):
            own = test[test.source == source]
            said = tamsin("predict", net.folder / f"site-{place + 1}", cohort.write(own, scratch / "own.parquet"))
            scored = own.merge(pd.read_csv(io.StringIO(said)), on=["patient_id", "hour"], validate="1:1")
            risks[place % HOSPITALS_A_SOURCE, (test.source == source).to_numpy()] = scored.risk
    return risks


def cached(path, make):
    if not path.exists():
        np.save(path, make())
    return np.atleast_2d(np.load(path))


def main(data, cache):
    cache.mkdir(parents=True, exist_ok=True)
    records, table = cohort.read(data), {}
    for first in range(0, cohort.FOLDS, 2):
        is_test = records.fold.isin([first, first + 1])
        training, test = records[~is_test], records[is_test]
        with tempfile.TemporaryDirectory() as scratch:
            scratch = Path(scratch)
            test_file = cohort.write(test, scratch / "test.parquet")
            risks = {"pooled LightGBM": cached(cache / f"{first}-pooled.npy", lambda: pooled(training, test_file, scratch))}
            for name, flags in MODELS.items():
                risks[name] = cached(cache / f"{first}-{name}.npy", lambda: federated(training, test, flags, scratch))
        aurocs = {name: 100 * np.mean([roc_auc_score(test.SepsisLabel, row) for row in rows]) for name, rows in risks.items()}
        table[f"folds {first} and {first + 1}"] = aurocs
    table = pd.DataFrame(table)
    print(table.assign(mean=table.mean(axis=1)).round(2).to_string())


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("data", type=Path)
    parser.add_argument("cache", type=Path)
    main(**vars(parser.parse_args()))
