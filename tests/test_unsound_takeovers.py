"""No layout or candidate takes over with members that its site would leave out."""

import random
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

import pytest
from federation import TAMSIN, Federation, eventually, tamsin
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


def test_a_site_is_not_ready_for_a_candidate_that_its_min_serving_share_would_refuse(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net, worker = federation(1), plain_worker(tmp_path)
    settings = net.folder / "site-1/site.toml"
    settings.write_text("min_serving_share = 0.5\n" + settings.read_text())
    net.start().load("site-1", PATIENTS[:4])
    tamsin("learner", "install", worker, net.folder / "site-1")
    tamsin("model", "propose", net.folder / "site-1", "--worker", worker)

    def waiting_for() -> object:
        return net.persist("site-1", "/v1/model")["waiting_for"]

    eventually(lambda: not waiting_for() or "min_serving_share" in str(waiting_for()))
    assert "septic hour" in str(waiting_for())


def test_a_site_that_answers_from_its_base_alone_is_not_ready_to_drop_it(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    worker = plain_worker(tmp_path)
    net = federation(1, "--worker", worker).start()
    net.load("site-1", PATIENTS[:4])
    net.settle()
    tamsin("model", "propose", net.folder / "site-1", "--worker", worker, "--no-base")

    def waiting_for() -> object:
        return net.persist("site-1", "/v1/model")["waiting_for"]

    eventually(lambda: not waiting_for() or "without a base" in str(waiting_for()))
    assert "septic hour" in str(waiting_for())


def load_twelve_septic_hours(net: Federation) -> None:
    """They are enough for one shard, but not for two. With more patients, some would be held out by chance."""
    table = "patient_id,encounter_id,hour,HR,SepsisLabel\n"
    table += "".join(f"p{number},1,1,{70 + number % 30},{int(number < 12)}\n" for number in range(200))
    net.persist("site-1", "/v1/records", data=table, headers={"Content-Type": "text/csv"})


@pytest.mark.parametrize("others_have_records", [True, False])
def test_an_empty_hospital_is_ready_for_a_model_that_it_would_lack_only_if_it_has_none_now(
    federation: Callable[..., Federation], tmp_path: Path, others_have_records: bool
) -> None:
    worker = plain_worker(tmp_path)
    net = federation(2, "--approvals", 1, "--worker", worker).start()
    if others_have_records:
        net.load("site-1", PATIENTS)
        net.settle()
    tamsin("model", "propose", net.folder / "site-1", "--worker", worker, "--no-base")

    def waiting_for() -> object:
        return net.persist("site-1", "/v1/model")["waiting_for"]

    eventually(lambda: not waiting_for() or "has no records" in str(waiting_for()))
    assert ("has no records" in str(waiting_for())) == others_have_records


def with_layout_held_back(federation: Callable[..., Federation], worker: str, *flags: str) -> Federation:
    net = federation(1, "--worker", worker, "--memory-bytes", 10_000_000, *flags).start()
    load_twelve_septic_hours(net)
    net.settle()
    set_layout(net, shards=4, slices=1)
    until_held_back(net, "septic hour")
    net.settle()
    return net


@pytest.mark.parametrize("change", ["--memory-bytes=100000000", "--weight=0.3"])
def test_a_layout_that_is_held_back_holds_up_no_candidate_that_trains_nothing(
    federation: Callable[..., Federation], tmp_path: Path, change: str
) -> None:
    net = with_layout_held_back(federation, plain_worker(tmp_path))
    tamsin("model", "propose", net.folder / "site-1", change)
    eventually(lambda: not net.persist("site-1", "/v1/model")["waiting_for"])
    tamsin("model", "switch", net.folder / "site-1")
    net.settle()
    assert len(net.persist("site-1", "/v1/shards")["shards"]) == 1


def test_a_layout_that_is_held_back_takes_over_once_it_has_members(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net = with_layout_held_back(federation, plain_worker(tmp_path), "--no-base")
    net.load("site-1", [f"Q-{number}" for number in range(400)])
    eventually(lambda: len(net.persist("site-1", "/v1/shards")["shards"]) == 4)


def test_an_audit_does_not_blame_a_site_for_the_checkpoints_of_a_layout_that_is_held_back(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    net = with_layout_held_back(federation, worker := plain_worker(tmp_path))
    command = [TAMSIN, "audit", net.folder / "site-1", "--worker", worker]
    audit = subprocess.run(command, capture_output=True, text=True, check=False)
    assert audit.returncode == 3 and "Passed in part" in audit.stdout, audit.stdout


@pytest.mark.parametrize("private", [["site-1"], ["site-1", "site-2"]])
def test_shared_members_without_a_base_are_ready_only_if_some_hospital_has_one(
    federation: Callable[..., Federation], private: list[str]
) -> None:
    net = federation(2, "--approvals", 1)
    for site in private:
        settings = net.folder / site / "site.toml"
        settings.write_text("contribute = false\n" + settings.read_text())
    for site in net.start().sites:
        net.load(site, PATIENTS)
    net.settle()
    tamsin("model", "propose", net.folder / "site-1", "--learner", "mlp", "--no-base", "--shards", 1)

    def waiting_for() -> object:
        return net.persist("site-1", "/v1/model")["waiting_for"]

    eventually(lambda: not waiting_for() or "no hospital has a member" in str(waiting_for()))
    assert bool(waiting_for()) == (len(private) == 2)


def test_a_candidate_that_trains_nothing_is_not_ready_if_its_budget_leaves_a_member_out(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    forest = PLAIN.replace("linear_model import LogisticRegression", "ensemble import RandomForestClassifier")
    worker = plain_worker(tmp_path)
    model = "RandomForestClassifier(30, min_samples_leaf=3, max_depth=14)"
    (tmp_path / "plain.py").write_text(forest.replace("LogisticRegression(C=0.001)", model))
    net, draw = federation(1, "--worker", worker).start(), random.Random(1)
    table = "patient_id,encounter_id,hour,HR,SepsisLabel\n"
    table += "".join(f"p{n},1,1,{draw.gauss(80, 15):.3f},{int(draw.random() < 0.06)}\n" for n in range(8000))
    net.persist("site-1", "/v1/records", data=table, headers={"Content-Type": "text/csv"})
    net.settle()
    tamsin("model", "propose", net.folder / "site-1", "--weight", 0.3, "--memory-bytes", 200_000)

    def waiting_for() -> object:
        return net.persist("site-1", "/v1/model")["waiting_for"]

    eventually(lambda: not waiting_for() or "would have no member" in str(waiting_for()))
    assert waiting_for()
