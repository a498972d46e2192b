"""A removed hospital is switched off, the ledger is lost, and the keepers give its signed roster back. The hospital then starts with an empty `data/`, as the guide allows, to attest.
From then on the erasures of all hospitals' patients name it in `unsure_sites`, and `tamsin verify` exits with 4: "site-4 had lost records and could not say whose". The ledger knows exactly whose. A write-off of all at site-4 ends that for later erasures.

Promise 166 (only its own patients' erasures depend on a removed hospital) and 45. A near relative of efa498a0's bug.
Cause: its welcome says `vouched: false` for a returned roster too (`knows_roster`), so the empty site notes an unknown loss, and the hubs heed that although the roster is final and whole.
Right: a removed hospital whose roster has returned is not unsure.
d5d8d780 has no copy of the roster, so the doubt is right there. With `control`, it starts with its data."""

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
