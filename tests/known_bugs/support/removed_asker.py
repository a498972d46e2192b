"""A recovery that ends with the removal of the only hospital that knows of a request."""

import sys

from common import cli, erase, put, rows
from harness import Cluster, need
from lost_ledger_steps import halted, restore, status


def recover_without_the_asker(c: Cluster, holder: str) -> dict:
    """Site-2 erases the holder's patient while site-1 is down, or up in a control. Returns the status."""
    put(c, holder, rows("anna", [1, 2]))
    put(c, "site-1", rows("bob", [1, 2], hr=90))
    c.settle()
    if "control" not in sys.argv:
        c.kill("site-1")
    (receipt,) = erase(c, "site-2", "anna", wait="complete" if holder in c.running else "fenced")
    reported = status(c, "site-2", receipt["id"])
    c.kill(*c.running)
    restore(c, "hub-1")
    c.start("hub-1", "site-1")
    halted(c, "site-1")
    c.call("site-1", "/v1/recovery", {"without": ["site-2"]})
    c.until("the halt names the removal", lambda: b"tamsin remove" in c.call("site-1", "/v1/status").body)
    code, said = cli("remove", c.dir / "site-1", "site-2", "--yes")
    need(code == 0, f"set-up: {said}")
    c.until("site-1 serves", lambda: c.ask("site-1", "/v1/status")["serving"])
    return reported
