"""An erasure completes. Every node's `data/` then goes back to a backup, trails included, and every machine is rebooted. The patient is in the model again.

It breaks promises 1 and 16.
The cause is that no disk and no memory has anything of the request.
It would be right to keep the patient out.

With `control`, the site keeps its disk."""

import sys

from common import erase, put, reboot, rows
from harness import Cluster, need, run
from lost_ledger_steps import back_up, halted, holds, recover, restore


def check() -> str:
    c = Cluster(1, 1, "--lease", "2s")
    put(c, "site-1", rows("anna", [1, 2]) + rows("bob", [1, 2], hr=90))
    c.settle()
    c.kill(*c.nodes)
    backups = {node: back_up(c, node) for node in (c.hubs if "control" in sys.argv else c.nodes)}
    c.start(*c.nodes)
    need(erase(c, "site-1", "anna")[0]["state"] == "complete", "set-up: the erasure is open")
    c.kill(*c.nodes)
    for node, backup in backups.items():
        restore(c, node, backup)
    reboot(c, *backups)
    c.start(*c.nodes)
    if "control" in sys.argv:
        halted(c, "site-1")
        recover(c)
    c.settle()
    need(not holds(c, "site-1", "anna"), "BUG: site-1 serves, and trains on the erased patient")
    return "ok"


run(check)
