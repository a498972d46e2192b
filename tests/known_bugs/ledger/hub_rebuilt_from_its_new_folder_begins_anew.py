"""The machine with the hub and one of two hospitals is lost in the federation's first week. Both are rebuilt from the folders that `tamsin init` made,
while the other hospital is down. They begin a new ledger, and the next load stores an erased patient.
Promise 11: an erased patient's records are never stored again.
Cause: the folders have the very bytes of a first start, with an unspent permit (crates/node/src/permit.rs), and a first start need not wait for every founder.
Right: nothing is stored until the other hospital has been heard.
With `control`, the hub's copy is without `data/`, as the documents advise."""

import shutil
import sys

from common import erase, put, reboot, rows
from harness import Cluster, need, run
from lost_ledger_steps import within


def check() -> str:
    c = Cluster(2, 1, "--lease", "2s")
    table = rows("MRN-patient", [1, 2])
    put(c, "site-1", table)
    need(erase(c, "site-1", "MRN-patient")[0]["state"] == "complete", "set-up: not complete")
    c.kill(*c.running)
    for node in ("hub-1", "site-1"):
        reboot(c, node)
        shutil.rmtree(c.dir / node)
        shutil.copytree(c.fresh / node, c.dir / node)
    if "control" in sys.argv:
        shutil.rmtree(c.dir / "hub-1/data")
    c.start("hub-1", "site-1")
    load = ("patient_id,encounter_id,hour,HR,SepsisLabel\n" + table).encode()
    within(120, lambda: c.call("site-1", "/v1/records", load, "text/csv").status == 200)
    need(c.ask("site-1", "/v1/status")["records"] == 0, "BUG: the erased patient is stored again")
    return "ok"


run(check)
