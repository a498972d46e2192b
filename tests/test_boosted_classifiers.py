"""The scikit-learn classifiers of LightGBM and XGBoost are exported with their own risks, also after early stopping."""

import subprocess
import sys
from pathlib import Path

import lightgbm
import numpy as np
import onnxruntime
import pytest
import xgboost
from federation import TAMSIN

from tamsin import trees

LEARNER = """
from lightgbm import LGBMClassifier
from sklearn.pipeline import make_pipeline
from xgboost import XGBClassifier

from tamsin.sklearn import SklearnLearner


class Boosted(SklearnLearner):
    def build(self, data, seed):
        return {classifier}
"""


def check(folder: Path, classifier: str) -> subprocess.CompletedProcess[str]:
    (folder / "boosted.py").write_text(LEARNER.format(classifier=classifier))
    command = [TAMSIN, "learner", "check", f"{sys.executable} -m tamsin.worker boosted.py"]
    return subprocess.run(command, cwd=folder, capture_output=True, text=True, check=False)


@pytest.mark.parametrize(
    "classifier", ["LGBMClassifier(n_estimators=5, verbose=-1)", "XGBClassifier(n_estimators=5)"]
)
def test_a_learner_may_build_one(tmp_path: Path, classifier: str) -> None:
    done = check(tmp_path, classifier)
    assert done.returncode == 0, done.stdout + done.stderr


def test_one_inside_a_pipeline_is_refused_with_the_remedy(tmp_path: Path) -> None:
    done = check(tmp_path, "make_pipeline(XGBClassifier(n_estimators=5))")
    assert done.returncode == 1 and "`tamsin.trees.export`" in done.stdout + done.stderr


@pytest.mark.parametrize("library", ["lightgbm", "xgboost"])
def test_the_export_has_only_the_rounds_up_to_the_best(library: str) -> None:
    inputs = np.random.default_rng(0).normal(size=(600, 4)).astype(np.float32)
    labels = inputs[:, 0] + np.random.default_rng(1).normal(size=600) > 0
    training, validation = (inputs[:400], labels[:400]), [(inputs[400:], labels[400:])]
    if library == "lightgbm":
        classifier = lightgbm.LGBMClassifier(n_estimators=200, verbose=-1, n_jobs=1)
        classifier.fit(*training, eval_set=validation, callbacks=[lightgbm.early_stopping(5, verbose=False)])
        assert 0 < classifier.best_iteration_ < 190
    else:
        classifier = xgboost.XGBClassifier(n_estimators=200, early_stopping_rounds=5, n_jobs=1)
        classifier.fit(*training, eval_set=validation, verbose=False)
        assert classifier.best_iteration < 190
    session = onnxruntime.InferenceSession(trees.export(classifier))
    risks = [session.run(None, {"inputs": row[None]})[0].item() for row in inputs[:50]]
    assert np.allclose(risks, classifier.predict_proba(inputs[:50])[:, 1], atol=1e-5)
