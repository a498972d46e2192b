"""Two of three hospitals close, and are then removed. The last one's requests go on getting 503 until an operator follows the runbook.
Promise 20: requests are taken while the members are up.
Cause: the handover to new keepers needs half the former members (`is_handed_over` in crates/hub-rules/src/recovery/keeping.rs).
Right: the members that remain go on by themselves.
With `control`, each hospital is removed before it closes."""

import sys

from common import cli, put, rows
from harness import Cluster, need, run
from lost_ledger_steps import accepted


def check() -> str:
    c = Cluster(3, 1, "--lease", "2s", "--approvals", "1")
    put(c, "site-1", rows("MRN-patient", [1, 2]))
    c.settle()
    if "control" not in sys.argv:
        c.kill("site-2", "site-3")
    for site in ("site-3", "site-2"):
        cli("remove", c.dir / "site-1", site, "--yes")
    removed = [site["state"] == "removed" for site in c.ask("site-1", "/v1/network")["sites"]]
    need(removed == [False, True, True], f"set-up: the removals are {removed}")
    need(accepted(c, "site-1", "MRN-patient", 20), "BUG: the last hospital's requests are refused")
    return "ok"


run(check)
