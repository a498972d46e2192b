"""The hub and the only site are restored from one backup, with no reboot, so that only the site's witness shows the loss.
Nothing may be served until somebody runs `tamsin recover` (promise 175).
With `control`, only the hub is restored."""

import sys

from common import STAY, put, rows
from harness import Cluster, need, run
from lost_ledger_steps import accepted, back_up, restore, within


def check() -> str:
    c = Cluster(1, 1, "--lease", "2s")
    put(c, "site-1", rows("MRN-patient", [1, 2]) + rows("MRN-other", [1, 2], hr=90))
    c.settle()
    c.kill(*c.nodes)
    backups = {node: back_up(c, node) for node in (c.hubs if "control" in sys.argv else c.nodes)}
    c.start(*c.nodes)
    need(accepted(c, "site-1", "MRN-patient", 60), "set-up: the request is not taken")
    c.kill(*c.nodes)
    for node, backup in backups.items():
        restore(c, node, backup)
    c.start(*c.nodes)
    is_served = within(20, lambda: c.call("site-1", "/v1/predict", STAY).status == 200)
    need(not is_served, "BUG: the site serves the rolled-back model, and no operator has consented")
    return "ok"


run(check)
