"""A hospital's records have a sign that only `mlp` can learn. With the default layout and weight, the served model must be within a point
of AUROC of the same learner on all records pooled (promise 30)."""

import json

from common import cli
from harness import Cluster, need, run, scratch


def check() -> str:
    c, folder = Cluster(1, 1, "--learner", "mlp"), scratch() / "records"
    made = cli("synth", folder, "--sites=1", "--records=200k", "--sign=pair", "--held-out=1500")
    held_out = (folder / "held-out.parquet").rename(folder.parent / "held-out.parquet")
    need(made[0] == 0 and cli("load", c.dir, folder)[0] == 0, "set-up: nothing was loaded")
    c.settle()
    code, said = cli("evaluate", c.dir, held_out, "--retrain", "--json", "--resamples", 40, timeout=500)
    need(code == 0, f"set-up: {said}")
    findings = json.loads(next(line for line in said.splitlines() if line.startswith("{")))
    auroc = {model["model"]: 100 * model["auroc"]["value"] for model in findings["groups"][0]["models"]}
    need(
        auroc["served"] >= auroc["pooled"] - 1,
        f"BUG: the AUROC is {auroc['served']:.1f} served, and {auroc['pooled']:.1f} pooled",
    )
    return "ok"


run(check)
