"""Four hospitals serve `mlp` by a model spec of an earlier release, at a weight of 0.5. At one of them sepsis shows in other vital signs. Its member
adds many points to the base that it serves, and none to its own base, over which it is scored. It loses its checkpoints, and answers without that member.

It breaks promises 30 and 130.
Cause: such a model spec still lets a low score allow an answer (`Lineup::is_vouched_for` in crates/learn/src/worth/lineup.rs), so that no upgrade stops a slow learner's predictions.
Right: the refusal goes by what the members add to the base that the site serves.

With `control`, the model spec is a new one."""

import shutil
import sys

import pyarrow as pa
import records
from harness import Cluster, need, run
from sklearn.metrics import roc_auc_score

USUAL = {"HR": 1.2, "Temp": 1.2, "Resp": 1.2, "MAP": -1}
LOCAL = {"O2Sat": -1.5, "DBP": -1.5, "SBP": -1.5}


def hospital(signs: dict[str, float], rows: int) -> pa.Table:
    records.SEPSIS = signs
    people = records.People(["here"], rows)
    return people.table("here")


def check() -> str:
    earlier = [] if "control" in sys.argv else ["--setting", "skip_unmeasured=false"]
    c = Cluster(4, 1, "--learner", "mlp", "--weight", 0.5, *earlier)
    c.load(lambda site: hospital(LOCAL if site == "site-1" else USUAL, 200_000))
    new = hospital(LOCAL, 30_000)
    c.settle(400)

    def auroc() -> float | None:
        reply = c.call("site-1", "/v1/predict/batch", *records.parquet(new))
        if reply.status != 200:
            return None
        return 100 * roc_auc_score(new["SepsisLabel"].to_numpy(), reply.json()["risks"])

    need(whole := auroc(), "set-up: the site does not answer")
    c.kill("site-1")
    shutil.rmtree(c.dir / "site-1/data/checkpoints")
    c.start("site-1")
    answers = []

    def has_settled() -> bool:
        answers.append(auroc() or whole)
        return c.ask("site-1", "/v1/status")["settled"]

    c.until("the member is back", has_settled, 400)
    need(min(answers) > whole - 1, f"BUG: it answers with an AUROC of {min(answers):.1f} for {whole:.1f}")
    return "ok"


run(check)
