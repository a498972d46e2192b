"""Boosted trees with LightGBM. Try it: tamsin learner check "python -m tamsin.worker trees.py" """

import math
from collections.abc import Sequence

import lightgbm
import numpy as np
from numpy.typing import NDArray

import tamsin.trees

TREES = 200
# Few hours are septic. Each tree sees all of those, and this share of the others.
OTHERS_SEEN = 0.05
# Seeing so few of the other hours raises the log-odds, and this brings them back.
CORRECTION = math.log(OTHERS_SEEN)
SETTINGS = {
    "objective": "binary",
    "boost_from_average": False,
    "neg_bagging_fraction": OTHERS_SEEN,
    "bagging_freq": 1,
    "learning_rate": 0.04,
    "num_leaves": 32,
    "feature_fraction": 0.5,
    "min_data_in_leaf": 50,
    "lambda_l2": 200,
    "max_bin": 63,
    "bin_construct_sample_cnt": 5000,
    # Few inputs are sparse enough for these to pay. Without them, the same trees grow a quarter faster.
    "enable_bundle": False,
    "is_enable_sparse": False,
    # Without these, LightGBM times two methods and picks the quicker, and the bits vary.
    "deterministic": True,
    "force_col_wise": True,
    "verbose": -1,
}


class Trees(tamsin.Learner):
    # Trees are quick to grow, and best grown on all of a hospital's records at once.
    shared = False
    shards, slices = 1, 1
    monotone = True

    def __init__(self, inputs: Sequence[str], seed: int) -> None:
        self.booster: lightgbm.Booster | None = None

    def train(self, data: tamsin.Slice, seed: int) -> None:
        settings = SETTINGS | {"seed": seed % 2**31, "monotone_constraints": data.directions}
        records = lightgbm.Dataset(data.inputs, data.labels)
        trees = math.ceil(TREES / data.count)
        self.booster = lightgbm.train(settings, records, trees, init_model=self.booster)

    def save(self) -> bytes:
        assert self.booster
        return self.booster.model_to_string().encode()

    def restore(self, state: bytes) -> None:
        self.booster = lightgbm.Booster(model_str=state.decode())

    def predict(self, inputs: NDArray[np.float32]) -> NDArray[np.float64]:
        assert self.booster
        log_odds = np.asarray(self.booster.predict(inputs, raw_score=True), np.float64) + CORRECTION
        return np.asarray(1 / (1 + np.exp(-log_odds)))

    def export(self) -> bytes:
        return tamsin.trees.export(self.booster, log_odds=CORRECTION)
