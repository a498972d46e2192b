"""An officer erases a patient under case-1. The site then goes back to a backup while the ledger is lost, so that request's line is gone. During the halt, the officer asks for the same patient under case-2, and gets 503.
After the recovery, the first request must return to the trail as `request_recovered` (promise 150).

With `control`, nothing is sent during the halt."""

import sys

from common import erase, put, rows
from harness import Cluster, need, run
from lost_ledger_steps import back_up, halted, recover, restore, trail, within


def check() -> str:
    c = Cluster(3, 1, "--lease", "2s")
    put(c, "site-1", rows("anna", [1, 2]) + rows("bert", [1, 2], hr=90))
    erase(c, "site-3", "earlier")
    c.kill("site-3")
    backup = back_up(c, "site-3")
    c.start("site-3")
    first, second = ({"patient_ids": ["anna"], "reference": case} for case in ("case-1", "case-2"))
    c.ask("site-3", "/v1/erasures?wait=complete", first, expect=202)
    c.kill("hub-1", "site-3")
    restore(c, "hub-1")
    restore(c, "site-3", backup)
    c.start("hub-1", "site-3")
    halted(c, "site-3")
    if "control" not in sys.argv:
        need(c.call("site-3", "/v1/erasures", second).status == 503, "set-up: the halt refuses nothing")
    recover(c)
    c.settle()
    need(
        within(15, lambda: any(event["action"] == "request_recovered" for event in trail(c, "site-3"))),
        "BUG: the lost request has no line in the trail",
    )
    return "ok"


run(check)
