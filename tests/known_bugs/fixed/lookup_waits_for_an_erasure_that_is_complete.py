"""A lookup or a repeat with `?wait=complete` must not be held if its erasure is reported as complete (promise 81).

The erasure was completed by a ledger that is then lost, and recovered without one hospital. With `control`, the ledger is not lost."""

import sys
import time

from common import erase, put, rows
from harness import Cluster, need, now, run
from lost_ledger_steps import halted, reaches, recover, restore


def check() -> str:
    c = Cluster(4, 1, "--lease", "2s")
    put(c, "site-1", rows("anna", [1, 2]) + rows("bob", [1, 2], hr=70))
    c.settle()
    anna = erase(c, "site-1", "anna")[0]["id"]
    need(reaches(c, "site-1", anna, "complete"), "set-up: not complete")
    time.sleep(2)
    c.kill("site-4")
    if "control" not in sys.argv:
        c.kill("hub-1")
        restore(c, "hub-1")
        c.start("hub-1")
        halted(c, "site-1")
        recover(c, "--without", "site-4")
    need(reaches(c, "site-1", anna, "complete"), "set-up: the completion has not come back")
    took = []
    for path, body, code in ("/lookup", {"ids": [anna]}, 200), ("", {"patient_ids": ["anna"]}, 202):
        began = now()
        (erasure,) = c.ask("site-1", f"/v1/erasures{path}?wait=complete", body, expect=code)["erasures"]
        need(erasure["state"] == "complete", f"set-up: it is {erasure['state']}")
        took.append(now() - began)
    need(max(took) < 15, f"BUG: the erasure is complete, but with ?wait=complete its lookup took {took[0]:.0f} s and its repeat {took[1]:.0f} s")
    return "ok"


run(check)
