"""Four hospitals serve a Python learner, whose members stay at home, by a model spec of an earlier release.
Its weight is 0.5. At one of them sepsis shows in other vital signs. Its member adds many points to the base that it
serves, and none to its own base, over which it is scored. An erasure takes every hospital's member out for long.

That site must not answer over a point worse, also after a restart (promises 30 and 130). The others lose nothing, and must go on answering.

With `shards`, each hospital has two members. With `at-once`, the erasure does not wait for the site's measurement."""

import sys

import pyarrow as pa
import pyarrow.compute as pc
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
    shards = 2 if "shards" in sys.argv else 1
    c = Cluster(4, 1, "--worker", worker(code), "--shards", shards, "--slices", 1, "--weight", 0.5)
    # Model specs of earlier releases lack this setting.
    status, said = cli("model", "propose", c.dir / "site-1", "--setting", "trace_held_out=false")
    need(status == 0, f"set-up: {said}")
    need(cli("model", "switch", c.dir / "site-1", "--wait")[0] == 0, "set-up: there was no switch")
    # The signs are a global, so the tables are made before the loads' threads begin.
    tables = {site: hospital(LOCAL if site == "site-1" else USUAL, 100_000) for site in c.sites}
    c.load(tables.get)
    new = {"site-1": hospital(LOCAL, 30_000), "site-2": hospital(USUAL, 30_000)}
    c.settle(400)

    def auroc(site: str) -> float | None:
        reply = c.call(site, "/v1/predict/batch", *records.parquet(new[site]))
        if reply.status != 200:
            return None
        return 100 * roc_auc_score(new[site]["SepsisLabel"].to_numpy(), reply.json()["risks"])

    whole = {site: auroc(site) for site in new}
    need(all(whole.values()), "set-up: a site does not answer")
    if "at-once" not in sys.argv:
        c.until("site-1 has measured its members", (c.dir / "site-1/data/members-matter").exists)
    stall.touch()
    erase(c, "site-1", *pc.unique(tables["site-1"]["patient_id"]).to_pylist()[:16], wait="fenced")
    usual = c.until("site-2 answers", lambda: auroc("site-2"))
    need(usual > whole["site-2"] - 1, f"BUG: site-2 answers with {usual:.1f} for {whole['site-2']:.1f}")
    for when in ("after the erasure", "after a restart"):
        meanwhile = auroc("site-1") or whole["site-1"]
        need(
            meanwhile > whole["site-1"] - 1,
            f"BUG: {when} it answers with an AUROC of {meanwhile:.1f} for {whole['site-1']:.1f}",
        )
        c.kill("site-1")
        c.start("site-1")
        c.until("site-1 has a version", lambda: c.ask("site-1", "/v1/status").get("model_version"))
    return "ok"


run(check)
