"""After a backup, a patient is loaded and erased. Every node is then rebooted and restored by the runbook. The holder's trail brings the erasure back, and its outcome must still be `erased`.

With `control`, she is loaded before the backup."""

import sys

from common import erase, put, rows
from harness import Cluster, need, run
from lost_ledger_steps import reaches, status, trail, undone_at_every_node


def check() -> str:
    c = Cluster(3, 1, "--shards", 1, "--slices", 1, "--lease", "2s")
    hers = rows("patient", range(1, 5), hr=95)
    put(c, "site-2", rows("other", range(1, 5)) + hers * ("control" in sys.argv))
    with undone_at_every_node(c):
        put(c, "site-2", hers)
        (receipt,) = erase(c, "site-2", "patient")
        need(status(c, "site-2", receipt["id"])["outcome"] == "erased", "set-up: she is not erased")
        need(any(event["action"] == "patients_erased" for event in trail(c, "site-2")), "set-up: no line")
    after = reaches(c, "site-2", receipt["id"], "complete", seconds=30)
    need(after, "set-up: the trail has not brought the erasure back")
    need(after["outcome"] == "erased", f"BUG: the outcome was erased, and is now {after['outcome']}")
    return "ok"


run(check)
