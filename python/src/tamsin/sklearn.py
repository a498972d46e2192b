"""Fitting and exporting for a learner that is a scikit-learn classifier or pipeline."""

import math
from abc import abstractmethod
from collections.abc import Sequence
from typing import Any

import joblib
import numpy as np
import skl2onnx
from numpy.typing import NDArray
from skl2onnx.common.data_types import FloatTensorType
from skl2onnx.common.exceptions import MissingConverter, MissingShapeCalculator
from sklearn.linear_model import LogisticRegression
from sklearn.preprocessing import MaxAbsScaler, RobustScaler, StandardScaler

from tamsin import onnx_ml, rounding, trees
from tamsin.export import blaming_records, report_inexact
from tamsin.learner import Learner, Slice

# With fewer hours of either class, most classifiers or their cross-validation raise an error. That would keep the
# shard's erasures open for good.
CLASS_HOURS_MIN = 10
_BOOSTERS = ("LGBMClassifier", "XGBClassifier")
# skl2onnx would multiply by the reciprocal. That rounds otherwise, and moves values across a tree's thresholds.
_TRUE_DIVISION = {scaler: {"div": "div"} for scaler in (MaxAbsScaler, StandardScaler)}


class SklearnLearner(Learner):
    """A learner that has only to build a classifier, which may be a pipeline.

    Each step fits a new one on all the slices so far. So there is no state to save, and one slice is best.
    """

    shards, slices = 1, 1

    def __init__(self, inputs: Sequence[str], seed: int) -> None:
        self.inputs = list(inputs)
        self.classifier: Any = None

    @abstractmethod
    def build(self, data: Slice, seed: int) -> Any:
        """A new classifier that has `predict_proba`. Each `random_state` that it leaves unset becomes `seed`."""

    def train(self, data: Slice, seed: int) -> None:
        with blaming_records("`build`"):
            classifier = self.build(data, seed)
        labels = data.labels.astype(np.int64)
        if np.bincount(labels, minlength=2).min() < CLASS_HOURS_MIN:
            self.classifier = _without_opinion(len(self.inputs))
            return
        settings = classifier.get_params()
        for name, value in settings.items():
            if name.endswith("random_state") and value is None:
                classifier.set_params(**{name: seed})
            elif name.endswith("n_jobs"):
                # A worker may not make joblib's locks, and a forest's threads add up their votes in any order.
                # To LightGBM, however, None means a thread for every core.
                owner = settings.get(name.rpartition("__")[0], classifier)
                is_lightgbm = any(kind.__name__ == "LGBMModel" for kind in type(owner).__mro__)
                classifier.set_params(**{name: self.threads if is_lightgbm else None})
        inputs = data.inputs
        if len(labels) < len(self.inputs):
            # A step such as PCA needs as many rows as it makes columns, and the sample has only 64.
            repeats = math.ceil(len(self.inputs) / len(labels))
            inputs, labels = np.tile(inputs, (repeats, 1)), np.tile(labels, repeats)
        # The same goes for the estimators in a search's grid.
        with joblib.parallel_config("sequential"), blaming_records("the fit"):
            self.classifier = classifier.fit(inputs, labels)

    def save(self) -> bytes:
        return b""

    def restore(self, state: bytes) -> None:
        pass

    def predict(self, inputs: NDArray[np.float32]) -> NDArray[np.float64]:
        with joblib.parallel_config("sequential"):
            return np.asarray(self.classifier.predict_proba(inputs)[:, 1], np.float64)

    def export(self) -> bytes:
        with joblib.parallel_config("sequential"):
            return export(self.classifier)


def seed_step(learner: Learner, seed: int) -> None:
    """Seeds what an unset `random_state` draws on where `get_params` does not reach it, as in a grid or a splitter.

    A worker calls this before `train`, so that a learner which seeds that generator itself keeps its own seed.
    """
    if isinstance(learner, SklearnLearner):
        np.random.seed(seed)


def export(classifier: Any) -> bytes:
    """The ONNX model of a fitted classifier or pipeline whose classes are 0 and 1."""
    classifier = getattr(classifier, "best_estimator_", classifier)
    if not hasattr(classifier, "predict_proba"):
        raise ValueError(
            "the classifier has no `predict_proba`, so it gives no risks; wrap it in `CalibratedClassifierCV`"
        )
    if any(kind.__name__ in _BOOSTERS for kind in type(classifier).__mro__):
        return trees.export(classifier)
    width = int(classifier.n_features_in_)
    try:
        converted = skl2onnx.convert_sklearn(
            classifier,
            "classifier",  # The default name is random.
            [("inputs", FloatTensorType([1, width]))],
            target_opset={"": onnx_ml.OPSET, "ai.onnx.ml": 2},
            options={id(classifier): {"zipmap": False}} | _TRUE_DIVISION,
        )
    except (MissingConverter, MissingShapeCalculator) as error:
        kind = str(error).split("'")[2].rpartition(".")[2]
        remedy = "take that step out"
        if kind in _BOOSTERS:
            remedy = (
                "return it from `build` alone, without a pipeline, or export it with `tamsin.trees.export`"
            )
        raise ValueError(f"skl2onnx cannot convert a {kind}, so {remedy}") from None
    has_trees = any(node.op_type.startswith("TreeEnsemble") for node in converted.graph.node)
    if has_trees and any(isinstance(step, RobustScaler) for step in classifier.get_params().values()):
        raise ValueError(
            "a RobustScaler divides in 64 bits, so at a site some values would cross the trees' thresholds; "
            "trees need no scaler, so take it out or use a StandardScaler"
        )
    model = onnx_ml.servable(converted, width)
    if fault := rounding.fault(classifier):
        report_inexact(fault)
    return model


def _without_opinion(width: int) -> Any:
    """A classifier whose every risk is next to 0. Sites leave such a member out, and say so."""
    classifier = LogisticRegression()
    classifier.classes_, classifier.n_features_in_ = np.array([0, 1]), width
    classifier.coef_, classifier.intercept_ = np.zeros((1, width)), np.array([-50.0])
    return classifier
