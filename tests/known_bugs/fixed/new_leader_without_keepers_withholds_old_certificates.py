"""A new leader must give the certificate of an erasure that every keeper has saved, even while too few keepers are up (promise 73).

The erasure is complete. Two of three hospitals then go down, and the leading hub is killed.
With `control`, the leader does not change."""

import sys

from common import erase, put, rows
from harness import Cluster, need, run
from lost_ledger_steps import reaches, status, within


def check() -> str:
    c = Cluster(3, 3)
    # Until then, the leader's death would be the loss of a second hub.
    c.until("every hub votes", lambda: c.ask("site-1", "/v1/status").get("hubs_voting") == 3)
    put(c, "site-1", rows("MRN-patient", [1, 2]) + rows("MRN-other", [1, 2], hr=90))
    erasure = erase(c, "site-1", "MRN-patient")[0]["id"]
    need(reaches(c, "site-1", erasure, "complete", seconds=60), "set-up: not complete")
    # The leader writes `Saved` after the first reply that says so, and before it answers a later call.
    status(c, "site-1", erasure)
    c.settle()
    c.kill("site-2", "site-3")
    if "control" not in sys.argv:
        c.kill(c.ask("site-1", "/v1/status")["leader"])
    route = f"/v1/erasures/{erasure}/certificate"
    is_given = within(20, lambda: c.call("site-1", route).status == 200)
    if not is_given:
        print(c.call("site-1", route).body, *((c.dir / f"{hub}.log").read_text() for hub in c.hubs))
    need(is_given, "BUG: the certificate of an erasure that every keeper has saved is refused")
    return "ok"


run(check)
