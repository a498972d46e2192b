"""Four hospitals serve a Python learner, whose members stay at home, by a model spec of an earlier release.
Its weight is 0.5. At one of them sepsis shows in other vital signs. Its member
adds many points to the base that it serves, and none to its own base, over which it is scored. An erasure takes that member out for long, and the site answers without it.

It breaks promises 30 and 130.
Cause: such a model spec still lets a low score allow an answer (`Lineup::is_vouched_for` in crates/learn/src/worth/lineup.rs), so that no upgrade stops a slow learner's predictions.
Right: the refusal goes by what the members add to the base that the site serves.

With `control`, the model spec is a new one."""

import sys

import pyarrow as pa
import records
from common import cli, erase
from harness import Cluster, need, run, scratch
from sklearn.metrics import roc_auc_score
from workers import learner, worker

USUAL = {"HR": 1.2, "Temp": 1.2, "Resp": 1.2, "MAP": -1}
LOCAL = {"O2Sat": -1.5, "DBP": -1.5, "SBP": -1.5}
PLAIN = """
import os, time
from sklearn.linear_model import LogisticRegression
from tamsin.sklearn import SklearnLearner

class Plain(SklearnLearner):
    def build(self, data, seed):
        while len(data.labels) > 1000 and os.path.exists("STALL"):
            time.sleep(0.1)
        return LogisticRegression(C=0.001, max_iter=30)
"""


def hospital(signs: dict[str, float], rows: int) -> pa.Table:
    records.SEPSIS = signs
    people = records.People(["here"], rows)
    return people.table("here")


def check() -> str:
    stall = scratch() / "stall"
    code = learner("plain", PLAIN.replace("STALL", str(stall)))
    c = Cluster(4, 1, "--worker", worker(code), "--shards", 1, "--slices", 1, "--weight", 0.5)
    if "control" not in sys.argv:
        # Model specs of earlier releases lack this setting.
        status, said = cli("model", "propose", c.dir / "site-1", "--setting", "trace_held_out=false")
        need(status == 0, f"set-up: {said}")
        need(cli("model", "switch", c.dir / "site-1", "--wait")[0] == 0, "set-up: there was no switch")
    c.load(lambda site: hospital(LOCAL if site == "site-1" else USUAL, 100_000))
    new = hospital(LOCAL, 30_000)
    c.settle(400)

    def auroc() -> float | None:
        reply = c.call("site-1", "/v1/predict/batch", *records.parquet(new))
        if reply.status != 200:
            return None
        return 100 * roc_auc_score(new["SepsisLabel"].to_numpy(), reply.json()["risks"])

    need(whole := auroc(), "set-up: the site does not answer")
    stall.touch()
    erase(c, "site-1", hospital(LOCAL, 100_000)["patient_id"][0].as_py(), wait="fenced")
    meanwhile = auroc() or whole
    need(meanwhile > whole - 1, f"BUG: it answers with an AUROC of {meanwhile:.1f} for {whole:.1f}")
    return "ok"


run(check)
