"""A site loses its disk together with the ledger, and an admin writes the loss off. The hub alone is then restored from a backup from before the write-off.
After the recovery, the site must not say `records_missing` again (promises 32 and 171).
With `control`, the hub's backup is from after the write-off."""

import sys
import time
from pathlib import Path

from common import cli, put, rows
from harness import Cluster, need, run
from lost_ledger_steps import accepted, back_up, halted, reaches, recover, restore, status, within


def hub_backup(c: Cluster) -> Path:
    c.kill("hub-1")
    taken = back_up(c, "hub-1")
    c.start("hub-1")
    c.settle()
    return taken


def check() -> str:
    c = Cluster(3, 1, "--lease", "2s")

    def is_missing() -> bool:
        return c.ask("site-1", "/v1/status")["records_missing"]

    (
        put(c, "site-1", rows("anna", [1, 2])),
        put(c, "site-2", rows("bob", [1, 2]) + rows("carl", [1, 2], hr=70)),
    )
    c.settle()
    c.kill("hub-1", "site-1"), restore(c, "hub-1"), restore(c, "site-1"), c.start("hub-1", "site-1")
    halted(c, "site-2"), recover(c), c.settle()
    need(within(10, is_missing), "set-up: no alarm")
    backup = hub_backup(c)
    put(c, "site-1", rows("anna", [1, 2]))
    code, said = cli("missing", c.dir / "site-1", "--write-off-all")
    need(code == 0 and within(10, lambda: not is_missing()), f"set-up: {said}")
    if "control" in sys.argv:
        backup = hub_backup(c)
    put(c, "site-3", rows("dora", [1, 2])), c.settle(), time.sleep(3)

    c.kill("hub-1"), restore(c, "hub-1", backup), c.start("hub-1")
    halted(c, "site-2"), recover(c), c.settle()
    within(10, lambda: not is_missing())
    bob = reaches(c, "site-2", accepted(c, "site-2", "bob"), "complete")
    nobody = accepted(c, "site-2", "nobody")
    reaches(c, "site-2", nobody, "complete")
    need(
        not is_missing(),
        f"BUG: site-1 has lost nothing since its write-off, but says records_missing; site-2's patient has unsure_sites "
        f"{bob.get('unsure_sites')}, and the erasure of an unknown id is {status(c, 'site-2', nobody)['state']}",
    )
    need(not bob.get("unsure_sites"), "BUG: the ledger still names site-1 as unsure")
    return "ok"


run(check)
