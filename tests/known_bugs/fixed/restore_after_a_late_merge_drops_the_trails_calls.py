"""A withdrawal and an erasure must come back from an audit trail that was merged after the backup (promises 1, 38 and 40).

Every node is restored, at first without site-1's trail, and backed up again. The trail is merged, and every node is then
restored from that second backup, by the runbook. With `control`, there is no second restore."""

import shutil
import sys
import time

from common import erase, put, reboot, rows
from harness import Cluster, need, run, scratch
from lost_ledger_steps import holds, reaches, restore, trail
from whole_restores import back_up_all, restore_all


def check() -> str:
    c, link = Cluster(3, 1, "--lease", "2s"), {"links": [["anna", "carl"]]}
    put(c, "site-1", rows("anna", [1, 2]) + rows("bob", [1, 2], hr=70))
    put(c, "site-2", rows("carl", [1, 2], hr=90) + rows("dora", [1, 2], hr=95))
    c.ask("site-1", "/v1/links", link)
    taken = back_up_all(c)
    c.ask("site-1", "/v1/links/withdraw", link)
    (request,) = erase(c, "site-1", "bob")
    trail(c, "site-1")
    time.sleep(2)
    c.kill(*c.nodes)
    office = shutil.move(c.dir / "site-1/data/office", scratch())
    for node, backup in taken.items():
        restore(c, node, backup)
    reboot(c, *c.nodes)
    c.start(*c.nodes)
    c.settle()
    erase(c, "site-1", "somebody")
    taken = back_up_all(c)
    c.kill("site-1")
    shutil.move(office, c.dir / "site-1/data/office/restored-1")
    c.start("site-1")
    need(
        reaches(c, "site-1", request["id"], "complete", seconds=30), "set-up: the merge brought nothing back"
    )
    time.sleep(3)
    if "control" not in sys.argv:
        restore_all(c, taken)
    erase(c, "site-1", "anna", wait="fenced")
    time.sleep(3)
    wrong = ["a stranger was erased across a withdrawn link"] * (not holds(c, "site-2", "carl")) + [
        "an erased patient is stored again"
    ] * holds(c, "site-1", "bob")
    need(not wrong, f"BUG: {', and '.join(wrong)}; the trouble is {c.ask('site-1', '/v1/status')['trouble']}")
    return "ok"


run(check)
