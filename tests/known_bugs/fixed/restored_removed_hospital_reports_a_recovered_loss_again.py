"""A removed hospital is backed up. The ledger is lost and recovered, with that hospital's consent. Later only that hospital is restored from its backup.
It must catch up without another `tamsin recover` (promise 52).
With `control`, the hospital is still a member."""

import sys
import time

from common import cli, erase, put, rows
from harness import Cluster, need, run
from lost_ledger_steps import back_up, halted, restore, within


def asks_for_a_recovery(c: Cluster) -> bool:
    return b"tamsin recover" in c.call("site-3", "/v1/status").body


def check() -> str:
    c = Cluster(3, 1, "--lease", "2s")
    for site in c.sites:
        put(c, site, rows(f"{site}-a", [1, 2]) + rows(f"{site}-b", [1, 2], hr=90))
    if "control" not in sys.argv:
        need(cli("remove", c.dir / "site-1", c.sites.pop(), "--yes")[0] == 0, "set-up: not removed")
    erase(c, "site-1", "site-1-a")
    c.kill("site-3")
    backup = back_up(c, "site-3")
    c.start("site-3")
    c.until("site-3 is in session", lambda: b"hub-1" in c.call("site-3", "/v1/status").body, 30)
    c.kill("hub-1")
    restore(c, "hub-1")
    c.start("hub-1")
    for site in ("site-3", "site-2", "site-1"):
        halted(c, site)
        c.call(site, "/v1/recovery", {})
    c.settle()
    need(within(30, lambda: not asks_for_a_recovery(c)), "set-up: not recovered")
    c.kill("site-3")
    restore(c, "site-3", backup)
    c.start("site-3")
    time.sleep(10)
    need(not asks_for_a_recovery(c), "BUG: the ledger is whole, but site-3 asks for a recovery")
    return "ok"


run(check)
