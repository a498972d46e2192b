"""The hub is backed up while a load at site-4 waits, and that load is then refused. Site-4 is removed and switched off, and the hub is restored and recovered.
The erasure of another hospital's patient must complete without site-4 (promise 166).
With `control`, the load is not sent."""

import sys
import threading
import time

from common import cli, erase, put, rows
from harness import Cluster, need, run
from lost_ledger_steps import accepted, back_up, halted, reaches, recover, restore, status


def check() -> str:
    c = Cluster(4, 1, "--lease", "2s")
    for site in ("site-1", "site-4"):
        put(c, site, rows(f"{site}-a", [1, 2]) + rows(f"{site}-b", [1, 2], hr=90))
    others, replies = c.sites[:3], []
    c.settle()
    c.kill(*others)
    table = ("patient_id,encounter_id,hour,HR,SepsisLabel\n" + rows("anna", [1, 2])).encode()
    load = threading.Thread(
        target=lambda: (
            "control" in sys.argv or replies.append(c.call("site-4", "/v1/records", table, "text/csv").status)
        )
    )
    load.start()
    time.sleep(1.5)
    c.kill("hub-1")
    backup = back_up(c, "hub-1")
    load.join()
    c.start("hub-1", *others)
    c.settle()
    time.sleep(2)
    need(200 not in replies, "set-up: the load was taken")
    code, said = cli("remove", c.dir / "site-1", c.sites.pop(), "--yes")
    need(code == 0, f"set-up: {said}")
    erase(c, "site-1", "nobody")
    time.sleep(2)
    c.kill("site-4", "hub-1")
    restore(c, "hub-1", backup)
    c.start("hub-1")
    for site in others:
        halted(c, site)
    recover(c)
    erasure = accepted(c, "site-1", "site-1-a", 60)
    need(reaches(c, "site-1", erasure, "fenced", "complete", seconds=60), "set-up: the erasure is not fenced")
    need(
        reaches(c, "site-1", erasure, "complete"),
        f"BUG: the erasure of another hospital's patient stays open: {status(c, 'site-1', erasure).get('reason')}",
    )
    return "ok"


run(check)
