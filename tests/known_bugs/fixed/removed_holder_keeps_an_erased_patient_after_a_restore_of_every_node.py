"""A removed hospital purges a patient. Every node is then rebooted and restored from an earlier backup, with its audit trail kept. That hospital must purge her again (promise 9).

With `control`, the hospital is not removed."""

import sys

from common import erase, put, rows
from harness import Cluster, need, run
from lost_ledger_steps import holds, remove_the_last, trail, undone_at_every_node, within


def check() -> str:
    c = Cluster(3, 1, "--shards", 1, "--slices", 1, "--lease", "2s")
    put(c, "site-1", rows("other", range(1, 5)))
    put(c, "site-3", rows("patient", range(1, 5), hr=95))
    if "control" not in sys.argv:
        remove_the_last(c)
    with undone_at_every_node(c):
        (receipt,) = erase(c, "site-1", "patient")
        need(receipt["state"] == "complete", "set-up: the erasure is not complete")
        need(any(event["action"] == "patients_erased" for event in trail(c, "site-3")), "set-up: no line")
    need(
        within(20, lambda: not holds(c, "site-3", "patient")), "BUG: the holder has the erased patient again"
    )
    return "ok"


run(check)
