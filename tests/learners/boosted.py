"""XGBoost, as its own tutorials write it."""

import xgboost

import tamsin.trees


class Boosted(tamsin.Learner):
    def __init__(self, inputs, seed):
        self.booster = None

    def train(self, data, seed):
        settings = {"objective": "binary:logistic", "max_depth": 4, "subsample": 0.8, "seed": seed}
        records = xgboost.DMatrix(data.inputs, data.labels)
        self.booster = xgboost.train(settings, records, 10, xgb_model=self.booster)

    def save(self):
        return bytes(self.booster.save_raw())

    def restore(self, state):
        self.booster = xgboost.Booster(model_file=bytearray(state))

    def predict(self, inputs):
        return self.booster.inplace_predict(inputs)

    def export(self):
        return tamsin.trees.export(self.booster)
