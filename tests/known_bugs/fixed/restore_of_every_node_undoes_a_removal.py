"""A hospital is removed. Every node is then rebooted and restored from an earlier backup, with its audit trail kept. The removal must stand (promise 54).

With `control`, the backup is from after the removal."""

import sys

from common import put, rows
from harness import Cluster, need, run
from lost_ledger_steps import remove_the_last, undone_at_every_node


def check() -> str:
    c = Cluster(4, 1, "--lease", "2s")
    put(c, "site-1", rows("anna", [1, 2]))
    if "control" in sys.argv:
        remove_the_last(c)
    with undone_at_every_node(c):
        if "control" not in sys.argv:
            remove_the_last(c)
    state = c.ask("site-1", "/v1/network")["sites"][3]["state"]
    need(state == "removed", f"BUG: the removed hospital is {state}")
    return "ok"


run(check)
