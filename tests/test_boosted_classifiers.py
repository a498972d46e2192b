"""The scikit-learn classifiers of LightGBM and XGBoost are exported with their own risks, also after early stopping."""

import subprocess
import sys
import tomllib
from importlib import metadata
from pathlib import Path
from types import SimpleNamespace

import lightgbm
import numpy as np
import onnxruntime
import pytest
import xgboost
from federation import ROOT, TAMSIN
from packaging.requirements import Requirement
from packaging.utils import canonicalize_name
from sklearn.model_selection import GridSearchCV

from tamsin import trees
from tamsin.sklearn import SklearnLearner

LEARNER = """
from lightgbm import LGBMClassifier
from sklearn.pipeline import make_pipeline
from xgboost import XGBClassifier

from tamsin.sklearn import SklearnLearner


class Boosted(SklearnLearner):
    def build(self, data, seed):
        return {classifier}
"""

LEARNER_THAT_STOPS_EARLY = """
from xgboost import XGBClassifier

from tamsin import trees
from tamsin.sklearn import SklearnLearner


class Boosted(SklearnLearner):
    def build(self, data, seed):
        return XGBClassifier(n_estimators=50, early_stopping_rounds=5, n_jobs=1)

    def train(self, data, seed):
        # The validation has the labels the wrong way round, so the first round is the best.
        validation = [(data.inputs, 1 - data.labels.astype(int))]
        self.classifier = self.build(data, seed).fit(data.inputs, data.labels, eval_set=validation, verbose=False)

    def export(self):
        return trees.export(self.classifier.get_booster())
"""


def check(folder: Path, classifier: str) -> subprocess.CompletedProcess[str]:
    (folder / "boosted.py").write_text(LEARNER.format(classifier=classifier))
    return check_file(folder)


def check_file(folder: Path) -> subprocess.CompletedProcess[str]:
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


def installed_with(requirements: list[str]) -> set[str]:
    """The distributions that pip would install for these."""
    needed = [it for it in map(Requirement, requirements) if not it.marker or it.marker.evaluate({"extra": ""})]
    below = (installed_with(metadata.requires(it.name) or []) for it in needed)
    return {canonicalize_name(it.name) for it in needed}.union(*below)


def test_the_sklearn_extra_has_all_that_an_export_imports() -> None:
    project = tomllib.loads((ROOT / "python/pyproject.toml").read_text())["project"]
    present = installed_with(project["dependencies"] + project["optional-dependencies"]["sklearn"]) | {"tamsin"}
    absent = [
        module
        for module, distributions in metadata.packages_distributions().items()
        if present.isdisjoint(map(canonicalize_name, distributions)) and module not in sys.stdlib_module_names
    ]
    program = f"""
from importlib.machinery import PathFinder
find = PathFinder.find_spec
PathFinder.find_spec = lambda name, *rest: None if name in {absent} else find(name, *rest)
from sklearn.linear_model import LogisticRegression
from tamsin.sklearn import export
export(LogisticRegression().fit([[0], [1]], [0, 1]))
"""
    done = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True, check=False)
    assert "xgboost" in absent and done.returncode == 0, done.stderr


def test_a_booster_with_rounds_after_the_best_is_refused_with_that_cause(tmp_path: Path) -> None:
    (tmp_path / "boosted.py").write_text(LEARNER_THAT_STOPS_EARLY)
    done = check_file(tmp_path)
    assert done.returncode == 1 and "If it stops early" in done.stdout + done.stderr


@pytest.mark.parametrize("is_searched", [False, True])
def test_lightgbm_trains_with_the_learners_threads_and_not_on_every_core(is_searched: bool) -> None:
    class Boosted(SklearnLearner):
        def build(self, data: object, seed: int) -> object:
            classifier = lightgbm.LGBMClassifier(n_estimators=2, verbose=-1)
            return GridSearchCV(classifier, {}, cv=2) if is_searched else classifier

    learner = Boosted(["a", "b"], 1)
    learner.train(SimpleNamespace(inputs=np.eye(100, 2, dtype=np.float32), labels=np.arange(100) % 2), 1)
    fitted = getattr(learner.classifier, "best_estimator_", learner.classifier)
    assert fitted.booster_.params["num_threads"] == 1
