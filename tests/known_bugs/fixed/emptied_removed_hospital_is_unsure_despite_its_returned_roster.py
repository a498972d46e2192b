"""A removed hospital is switched off, the ledger is lost, and the keepers give its roster back. The hospital then starts with an empty `data/`.
The erasure of another hospital's patient must not name it as unsure (promises 45 and 166).
With `control`, it starts with its data."""

import sys
import time

from common import cli, erase, put, rows, say
from harness import Cluster, need, run
from lost_ledger_steps import halted, recover, restore, status


def check() -> str:
    c = Cluster(4, 1, "--lease", "2s")
    for site in ("site-1", "site-4"):
        put(c, site, rows(f"{site}-a", [1, 2]) + rows(f"{site}-b", [1, 2], hr=90))
    c.settle()
    code, said = cli("remove", c.dir / "site-1", c.sites.pop(), "--yes")
    need(code == 0, f"set-up: {said}")
    erase(c, "site-1", "nobody")
    time.sleep(2)
    c.kill("site-4", "hub-1")
    restore(c, "hub-1")
    c.start("hub-1")
    for site in c.sites:
        halted(c, site)
    recover(c)
    c.settle()
    if "control" not in sys.argv:
        restore(c, "site-4")
    c.start("site-4")
    erase(c, "site-1", "site-4-a")
    id = erase(c, "site-1", "site-1-a")[0]["id"]
    unsure, verifies = status(c, "site-1", id).get("unsure_sites"), c.verifies(c.certificate(id))
    say(
        "a write-off at site-4:",
        c.call("site-4", "/v1/records/write-off", {"all": True})[::2],
        status(c, "site-1", erase(c, "site-1", "site-1-b")[0]["id"]).get("unsure_sites"),
    )
    need(
        not unsure and verifies,
        f"BUG: the erasure of site-1's patient has unsure_sites {unsure}, and its certificate passes: {verifies}",
    )
    return "ok"


run(check)
