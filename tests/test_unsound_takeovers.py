"""No layout or candidate takes over with members that its site would leave out."""

import sys
from collections.abc import Callable
from pathlib import Path

import pytest
from federation import Federation, eventually, tamsin
from test_raising_learners import PATIENTS, start

PLAIN = """
from sklearn.linear_model import LogisticRegression
from tamsin.sklearn import SklearnLearner


class Plain(SklearnLearner):
    def build(self, data, seed):
        return LogisticRegression(C=0.001)
"""


def plain_worker(folder: Path) -> str:
    (folder / "plain.py").write_text(PLAIN)
    return f"{sys.executable} -m tamsin.worker {folder}/plain.py"


def set_layout(net: Federation, shards: int, slices: int) -> None:
    settings = net.folder / "site-1/site.toml"
    layout = f"[training]\nlayout = {{ shards = {shards}, slices = {slices} }}"
    settings.write_text(settings.read_text().replace("[training]", layout))


def until_held_back(net: Federation, reason: str) -> None:
    def says_so() -> bool:
        trouble = str(net.persist("site-1", "/v1/status").get("trouble"))
        return "is not ready" in trouble and reason in trouble

    eventually(says_so)


def test_an_erasure_does_not_let_a_failed_layout_take_over(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net, _ = start(federation, tmp_path, "self.is_broken = data.count == 5", "assert not self.is_broken")
    set_layout(net, shards=1, slices=5)
    until_held_back(net, "the export raises AssertionError")
    (erasure,) = net.erase("site-1", PATIENTS[1:2])
    eventually(lambda: net.persist("site-1", f"/v1/erasures/{erasure}")["state"] == "complete")
    until_held_back(net, "the export raises AssertionError")
    assert not net.persist("site-1", "/v1/status").get("left_out")


@pytest.mark.parametrize(
    "in_export, reason",
    [
        ("if self.is_broken: self.weights *= np.nan", "not finite"),
        ("if self.is_broken: self.predict = lambda inputs: np.full(len(inputs), 0.25)", "own `predict`"),
    ],
    ids=["diverges", "differs"],
)
def test_a_candidate_whose_members_would_be_left_out_is_not_ready(
    federation: Callable[..., Federation], tmp_path: Path, in_export: str, reason: str
) -> None:
    net, _ = start(federation, tmp_path, "self.is_broken = data.count == 5", in_export)
    tamsin("model", "propose", net.folder / "site-1", "--seed", 2, "--shards", 1, "--slices", 5)
    until_held_back(net, reason)
    eventually(lambda: reason in str(net.persist("site-1", "/v1/model")["waiting_for"]))


def test_a_layout_whose_shards_have_too_few_septic_hours_does_not_take_over(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net = federation(1, "--worker", plain_worker(tmp_path), "--no-base").start()
    net.load("site-1", PATIENTS[:8])
    net.settle()
    set_layout(net, shards=4, slices=1)
    until_held_back(net, "septic hour")
    assert not net.persist("site-1", "/v1/status").get("left_out")


def test_a_hospital_with_too_few_septic_hours_for_any_member_holds_up_no_candidate(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net, worker = federation(1).start(), plain_worker(tmp_path)
    net.load("site-1", PATIENTS[:4])
    tamsin("learner", "install", worker, net.folder / "site-1")
    tamsin("model", "propose", net.folder / "site-1", "--worker", worker)
    eventually(lambda: not net.persist("site-1", "/v1/model")["waiting_for"])
    tamsin("model", "switch", net.folder / "site-1")
    eventually(lambda: "septic hour" in str(net.persist("site-1", "/v1/status").get("left_out")))
