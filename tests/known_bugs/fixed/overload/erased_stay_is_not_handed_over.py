"""One stay is erased at a settled site whose members matter. The old member must serve until its successor is at hand, so that no prediction is refused (promise 22).

With `control`, the whole patient is erased."""

import sys

import records
from common import STAY, erase
from harness import Cluster, need, run


def check() -> str:
    flags = ("--shards", "1", "--slices", "3", "--weight", "0.5", "--setting", "epochs=60")
    c = Cluster(2, 1, "--learner", "mlp", *flags)
    people = records.People(c.sites, 40_000)
    c.load(people.table)
    c.settle()
    stays = people.table("site-1").group_by(["patient_id", "encounter_id"]).aggregate([]).to_pylist()
    refused = 0
    for stay in sorted(stays, key=lambda stay: stay["patient_id"])[:30:10]:
        if "control" in sys.argv:
            (receipt,) = erase(c, "site-1", stay["patient_id"], wait=None)
        else:
            (receipt,) = c.ask("site-1", "/v1/erasures/stays", {"stays": [stay]}, expect=202)["erasures"]
        while c.ask("site-1", f"/v1/erasures/{receipt['id']}")["state"] != "complete":
            refused += c.call("site-1", "/v1/predict", STAY).status != 200
        c.settle()
    need(not refused, f"BUG: {refused} predictions were refused")
    return "ok"


run(check)
