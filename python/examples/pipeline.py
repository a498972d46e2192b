"""A scikit-learn pipeline. Try it: tamsin learner check "python -m tamsin.worker pipeline.py" """

from sklearn.linear_model import LogisticRegression
from sklearn.pipeline import Pipeline, make_pipeline
from sklearn.preprocessing import StandardScaler

from tamsin import Slice
from tamsin.sklearn import SklearnLearner


class Logistic(SklearnLearner):
    def build(self, data: Slice, seed: int) -> Pipeline:
        return make_pipeline(StandardScaler(), LogisticRegression(C=0.001, max_iter=300))
