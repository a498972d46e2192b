"""After a lost ledger, an erasure must complete without a removed hospital that never held the patient (promise 166).

The hospital is removed, and stops its site. The ledger is then lost, and recovered without `--without`.
With `control`, that site is started after the recovery."""

import sys

from common import cli, erase, put, rows
from harness import Cluster, need, run
from lost_ledger_steps import accepted, halted, reaches, recover, restore, status


def check() -> str:
    c = Cluster(4, 1, "--lease", "2s")
    for site in ("site-1", "site-4"):
        put(c, site, rows(f"{site}-a", [1, 2]) + rows(f"{site}-b", [1, 2], hr=90))
    c.settle()
    code, said = cli("remove", c.dir, "site-4", "--yes")
    need(code == 0, f"set-up: {said}")
    erase(c, "site-1", "nobody")
    c.kill("site-4", "hub-1")
    restore(c, "hub-1")
    c.start("hub-1")
    halted(c, "site-1")
    recover(c)
    if "control" in sys.argv:
        c.start("site-4")
    erasure = accepted(c, "site-1", "site-1-a", 60)
    need(reaches(c, "site-1", erasure, "fenced", "complete", seconds=60), "set-up: the erasure is not fenced")
    need(
        reaches(c, "site-1", erasure, "complete"),
        f"BUG: the erasure of another hospital's patient stays open: {status(c, 'site-1', erasure).get('reason')}",
    )
    return "ok"


run(check)
