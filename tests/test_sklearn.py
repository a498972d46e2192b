"""Ordinary scikit-learn pipelines pass `tamsin learner check`, and the others are told the true cause."""

import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

import numpy as np
import onnxruntime
import pytest
from federation import ROOT, TAMSIN, Federation, eventually, tamsin
from sklearn.ensemble import HistGradientBoostingClassifier
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import MaxAbsScaler, MinMaxScaler, StandardScaler
from threadpoolctl import threadpool_limits

from tamsin.fingerprint import versions
from tamsin.sklearn import export

LEARNER = """
import warnings

import numpy as np
import skl2onnx
from sklearn.calibration import CalibratedClassifierCV
from sklearn.compose import ColumnTransformer
from sklearn.decomposition import PCA
from sklearn.ensemble import *
from sklearn.feature_selection import SelectKBest
from sklearn.impute import SimpleImputer
from sklearn.kernel_approximation import Nystroem
from sklearn.linear_model import LogisticRegression
from sklearn.model_selection import GridSearchCV, RandomizedSearchCV, StratifiedKFold
from sklearn.neighbors import KNeighborsClassifier
from sklearn.neural_network import MLPClassifier
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import *
from sklearn.svm import SVC, LinearSVC
from sklearn.tree import DecisionTreeClassifier

from tamsin.sklearn import SklearnLearner


class Pipeline(SklearnLearner):
    def build(self, data, seed):
        logistic, forest = LogisticRegression(C=0.01), RandomForestClassifier(10, n_jobs=-1)
        return {classifier}

    {extra}
"""

FALLS_BACK = """def train(self, data, seed):
        for self.folds in (0, 10**6, 2):
            try:
                return super().train(data, seed)
            except (ZeroDivisionError, ValueError):
                pass"""
SEEDS_ITSELF = """def train(self, data, seed):
        np.random.seed(42)
        super().train(data, seed)
        assert self.classifier.C == np.random.RandomState(42).rand() / 100"""
QUIET_EXPORT = """def export(self):
        with warnings.catch_warnings():
            warnings.simplefilter("ignore")
            return super().export()"""
KEEPS_ITS_EXPORT = """def train(self, data, seed):
        super().train(data, seed)
        self.exported = super().export()

    def export(self):
        return self.exported"""

SERVED = [
    ("CalibratedClassifierCV(LogisticRegression(C=0.02 / self.folds), cv=self.folds)", FALLS_BACK),
    ("LogisticRegression(C=np.random.rand() / 100)", SEEDS_ITSELF),
    ("make_pipeline(SimpleImputer(), StandardScaler(), PCA(100), logistic)", "shared = True"),
    ("make_pipeline(StandardScaler(), MLPClassifier((16,), max_iter=20))", "shared = True"),
    ("HistGradientBoostingClassifier(max_iter=10, monotonic_cst=data.directions)", "monotone = True"),
    ("StackingClassifier([('a', forest), ('b', GradientBoostingClassifier(n_estimators=3))], cv=2)", ""),
    (
        "VotingClassifier([('a', CalibratedClassifierCV(SVC())), ('b', AdaBoostClassifier(n_estimators=3))], voting='soft')",
        "",
    ),
    (
        "RandomizedSearchCV(CalibratedClassifierCV(LinearSVC()), {'estimator__C': [0.001, 0.01]}, n_iter=1, cv=2)",
        "",
    ),
    ("GridSearchCV(make_pipeline(logistic), {'logisticregression': [forest]}, cv=2)", ""),
    ("CalibratedClassifierCV(logistic, cv=StratifiedKFold(2, shuffle=True))", ""),
    ("make_pipeline(SelectKBest(k=9), StandardScaler(), PolynomialFeatures(), forest)", ""),
    (
        (
            "make_pipeline(ColumnTransformer([('a', KBinsDiscretizer(3, encode='onehot-dense'), [0, 9]), "
            "('b', Binarizer(), [18])]), Normalizer(), logistic)"
        ),
        "",
    ),
]
UNCONVERTED = (
    "def export(self): return skl2onnx.to_onnx(self.classifier, np.zeros((1, len(self.inputs)), 'f4'))"
)
REFUSED = [
    ("LinearSVC()", "", "has no `predict_proba`"),
    ("KNeighborsClassifier()", "", "nearest neighbours"),
    ("make_pipeline(Nystroem(n_components=5), logistic)", "", "cannot convert a Nystroem"),
    ("make_pipeline(RobustScaler(), forest)", "", "trees need no scaler"),
    ("make_pipeline(SelectKBest(), PowerTransformer(), forest)", "", "a PowerTransformer rounds otherwise"),
    ("GridSearchCV(make_pipeline(PCA(5), forest), {}, cv=2)", "", "a PCA rounds otherwise"),
    (
        (
            "make_pipeline(ColumnTransformer([('a', KBinsDiscretizer(3, encode='onehot-dense', dtype=np.float64), [0])], "
            "remainder='passthrough'), StandardScaler(), forest)"
        ),
        "",
        "a StandardScaler after an encoder without `dtype=np.float32` rounds otherwise",
    ),
    ("make_pipeline(Normalizer(), forest)", QUIET_EXPORT, "a Normalizer rounds otherwise"),
    ("make_pipeline(Normalizer(), forest)", KEEPS_ITS_EXPORT, "a Normalizer rounds otherwise"),
    ("StackingClassifier([('a', logistic)], forest, cv=2)", "", "a LogisticRegression rounds otherwise"),
    ("DecisionTreeClassifier()", "", "a single tree with pure leaves"),
    (
        "CalibratedClassifierCV(logistic, cv=2 if data.count == 3 else 500)",
        "",
        "the sample of 64 made-up rows",
    ),
    ("logistic", UNCONVERTED + ".SerializeToString()", "`tamsin.sklearn.export(classifier)`"),
    ("logistic", UNCONVERTED, "must return bytes"),
]


def check(folder, classifier, extra):
    (folder / "pipeline.py").write_text(LEARNER.format(classifier=classifier, extra=extra))
    command = [TAMSIN, "learner", "check", f"{sys.executable} -m tamsin.worker pipeline.py"]
    return subprocess.run(command, cwd=folder, capture_output=True, text=True, check=False)


@pytest.mark.parametrize("classifier, extra", SERVED)
def test_a_pipeline_is_exact_and_is_served_with_its_own_risks(tmp_path, classifier, extra):
    done = check(tmp_path, classifier, extra)
    assert done.returncode == 0, done.stdout + done.stderr


@pytest.mark.parametrize("classifier, extra, cause", REFUSED)
def test_a_refusal_names_its_cause(tmp_path, classifier, extra, cause):
    done = check(tmp_path, classifier, extra)
    assert done.returncode == 1 and cause in done.stdout + done.stderr.splitlines()[-1], (
        done.stdout + done.stderr
    )


@pytest.mark.parametrize("scaler", [MaxAbsScaler, MinMaxScaler, StandardScaler])
def test_a_scaled_value_that_lies_on_a_threshold_keeps_its_side(scaler):
    random = np.random.default_rng(1)
    inputs = random.normal(size=(3000, 4)).round(2).astype(np.float32)
    pipeline = make_pipeline(scaler(), HistGradientBoostingClassifier(max_iter=5))
    with threadpool_limits(1):
        own = pipeline.fit(inputs, random.integers(2, size=3000)).predict_proba(inputs)[:, 1]
    session = onnxruntime.InferenceSession(export(pipeline))
    assert np.allclose([session.run(None, {"inputs": row[None]})[0].item() for row in inputs], own, atol=1e-6)


def test_erasures_complete_even_if_they_take_the_last_septic_patient(federation):
    worker = f"{sys.executable} -m tamsin.worker {ROOT}/python/examples/pipeline.py"
    net = federation(1, "--worker", worker).start()
    patients = [f"P-{number}" for number in range(40)]

    def erase(some):
        for erasure in net.erase("site-1", some):
            eventually(lambda: net.persist("site-1", f"/v1/erasures/{erasure}")["state"] == "complete")
        net.settle()
        tamsin("audit", net.folder / "site-1", "--worker", worker)
        return net.persist("site-1", "/v1/predict", json={"hours": [{"hour": 1, "HR": 99}]})["shards_serving"]

    net.load("site-1", patients)
    assert erase(patients[:1]) == 1
    assert erase(patients[::4]) == 0


def test_an_installed_pipeline_whose_export_is_inexact_is_left_out_and_its_erasures_complete(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    """Only the check has three slices, so this one is installed as a release without that refusal would."""
    classifier = "forest if data.count == 3 else make_pipeline(Normalizer(), forest)"
    (tmp_path / "pipeline.py").write_text(LEARNER.format(classifier=classifier, extra=""))
    net = federation(1, "--worker", f"{sys.executable} -m tamsin.worker {tmp_path}/pipeline.py").start()
    net.load("site-1", [f"P-{number}" for number in range(40)])
    (erasure,) = net.erase("site-1", ["P-1"])
    eventually(lambda: net.persist("site-1", f"/v1/erasures/{erasure}")["state"] == "complete")
    net.settle()
    assert "a Normalizer rounds otherwise" in str(net.persist("site-1", "/v1/status").get("left_out"))


def test_a_learner_that_draws_on_a_global_generator_only_at_a_site_is_exact(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    classifier = (
        "LogisticRegression(C=__import__('random').random() / 100) if len(data.labels) == 320 else logistic"
    )
    (tmp_path / "pipeline.py").write_text(LEARNER.format(classifier=classifier, extra=""))
    worker = f"{sys.executable} -m tamsin.worker {tmp_path}/pipeline.py"
    net = federation(1, "--worker", worker).start()
    net.load("site-1", [f"P-{number}" for number in range(40)])
    net.settle()
    tamsin("audit", net.folder / "site-1", "--worker", worker)


def test_the_module_has_the_fingerprint_that_the_model_specs_of_d5d8d780_pin() -> None:
    """If this fails, see `_TRAINS_ALIKE` in fingerprint.py."""
    pinned = "703700d3fccb2655315129797462e0616f18f9c14056ccf12cc63eee44ae1e02"
    assert versions("tamsin.sklearn") == {"tamsin.sklearn": pinned}


def left_out_after_an_erasure(
    federation: Callable[..., Federation], folder: Path, classifier: str, extra: str = ""
) -> object:
    """Completes an erasure that leaves 312 rows, audits the site, and returns the `left_out` of its status."""
    (folder / "pipeline.py").write_text(LEARNER.format(classifier=classifier, extra=extra))
    worker = f"{sys.executable} -m tamsin.worker {folder}/pipeline.py"
    net = federation(1, "--worker", worker).start()
    net.load("site-1", [f"P-{number}" for number in range(40)])
    (erasure,) = net.erase("site-1", ["P-1"])
    eventually(lambda: net.persist("site-1", f"/v1/erasures/{erasure}")["state"] == "complete")
    net.settle()
    tamsin("audit", net.folder / "site-1", "--worker", worker)
    return net.persist("site-1", "/v1/status").get("left_out")


def test_an_erasure_completes_although_the_fit_raises_on_what_is_left(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    classifier = "CalibratedClassifierCV(logistic, cv=500 if len(data.labels) == 312 else 2)"
    assert "the fit raises ValueError" in str(left_out_after_an_erasure(federation, tmp_path, classifier))


RAISING_EXPORT = """def train(self, data, seed):
        self.rows = len(data.labels)
        super().train(data, seed)

    def export(self):
        return {}[self.rows] if self.rows == 312 else super().export()"""


@pytest.mark.parametrize(
    "classifier, extra, reason",
    [
        ("LogisticRegression(C=1 / abs(len(data.labels) - 312))", "", "`build` raises ZeroDivisionError"),
        ("logistic", RAISING_EXPORT, "the export raises KeyError"),
    ],
    ids=["build", "export"],
)
def test_an_erasure_completes_although_the_build_or_export_raises_on_what_is_left(
    federation: Callable[..., Federation], tmp_path: Path, classifier: str, extra: str, reason: str
) -> None:
    assert reason in str(left_out_after_an_erasure(federation, tmp_path, classifier, extra))


def test_an_error_that_does_not_recur_costs_no_member(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    """The first fit of what is left fails in each trainer, as if a file had been read while it was written."""
    classifier = "CalibratedClassifierCV(logistic, cv=self.folds.pop() if len(data.labels) == 312 else 2)"
    assert not left_out_after_an_erasure(federation, tmp_path, classifier, "folds = [2, 500]")


def test_a_new_learner_starts_at_a_small_weight_and_one_in_service_keeps_its_own(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    worker = f"{sys.executable} -m tamsin.worker {ROOT}/python/examples/pipeline.py"
    assert "weight   0.05" in tamsin("init", tmp_path / "new", "--sites", 1, "--worker", worker)

    site = federation(1, "--worker", worker, "--weight", "auto").start().folder / "site-1"
    assert "at a weight" not in tamsin("model", "propose", site, "--seed", 2)
    tamsin("model", "abandon", site)
    (tmp_path / "other.py").write_text(LEARNER.format(classifier="logistic", extra=""))
    other = f"{sys.executable} -m tamsin.worker {tmp_path}/other.py"
    assert "at a weight of 0.05" in tamsin("model", "propose", site, "--worker", other)
