"""Trains LightGBM on the patients of the example `trees_gap`, as a yardstick for `--learner trees`.

    cargo build --release -p tamsin-evaluation --example trees_gap
    python scripts/accuracy/trees_beside_lightgbm.py pooled target/release/examples/trees_gap --sign rhythm --hospitals 4

`pooled` gives the AUROC of one model of all hospitals' records, stopped early on an eighth of the stays.
`home` gives that of each hospital's own trees, with the processor time that one hospital takes, for several budgets.
"""

import argparse
import subprocess
import time

import lightgbm
import numpy as np
from sklearn.metrics import roc_auc_score

COMMON = {"objective": "binary", "metric": "auc", "verbose": -1, "force_col_wise": True}
POOLED = {
    "learning_rate": 0.05,
    "max_bin": 127,
    "num_leaves": 32,
    "feature_fraction": 0.5,
    "min_data_in_leaf": 300,
    "lambda_l2": 100,
}
HOME = POOLED | {"max_bin": 31, "num_leaves": 16, "min_data_in_leaf": 100, "num_threads": 1}
# The number of trees, and their learning rate.
BUDGETS = [(25, 0.3), (50, 0.2), (100, 0.1), (200, 0.05)]


def hours(command: list[str], one_in: int) -> tuple[np.ndarray, ...]:
    """Each hour's hospital, the number of its stay (-1 if held out), its label and its inputs."""
    written = subprocess.run([*command, f"--write-inputs={one_in}"], stdout=subprocess.PIPE, check=True).stdout
    numbers = np.frombuffer(written, "<f4")
    table = numbers[1:].reshape(-1, 3 + int(numbers[0]))
    return table[:, 0], table[:, 1], table[:, 2], table[:, 3:]


def pooled(stay: np.ndarray, label: np.ndarray, x: np.ndarray, threads: int) -> None:
    is_test, settings = stay < 0, COMMON | POOLED | {"num_threads": threads}
    is_validation = ~is_test & (stay % 8 == 0)
    is_training = ~is_test & ~is_validation
    data = lightgbm.Dataset(x[is_training], label[is_training])
    validation = data.create_valid(x[is_validation], label[is_validation])
    stop = lightgbm.early_stopping(100, verbose=False)
    trees = lightgbm.train(settings, data, 1000, valid_sets=[validation], callbacks=[stop])
    auroc = roc_auc_score(label[is_test], trees.predict(x[is_test], num_threads=threads))
    print(f"pooled: AUROC {100 * auroc:.2f} with {trees.best_iteration} trees")


def home(hospital: np.ndarray, stay: np.ndarray, label: np.ndarray, x: np.ndarray) -> None:
    is_test, hospitals = stay < 0, np.unique(hospital)
    for rounds, rate in BUDGETS:
        risks, seconds = np.zeros(len(label)), 0.0
        for at in hospitals:
            # The same tenth of the stays is left out as for the built-in trees.
            learned = (hospital == at) & ~is_test & ((stay < 200) | (stay % 10 != 0))
            data, began = lightgbm.Dataset(x[learned], label[learned]), time.process_time()
            trees = lightgbm.train(COMMON | HOME | {"learning_rate": rate}, data, rounds)
            seconds += (time.process_time() - began) / len(hospitals)
            asked = (hospital == at) & is_test
            risks[asked] = trees.predict(x[asked], num_threads=1)
        auroc = roc_auc_score(label[is_test], risks[is_test])
        print(f"home, {rounds} trees: AUROC {100 * auroc:.2f}, {seconds:.3f} s a hospital", flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--one-in", type=int, default=6, help="LightGBM sees one in so many hours without sepsis")
    parser.add_argument("--threads", type=int, default=1, help="for the pooled model")
    parser.add_argument("mode", choices=["pooled", "home"])
    parser.add_argument("command", nargs=argparse.REMAINDER)
    args = parser.parse_args()
    hospital, stay, label, x = hours(args.command, args.one_in)
    if args.mode == "pooled":
        pooled(stay, label, x, args.threads)
    else:
        home(hospital, stay, label, x)
