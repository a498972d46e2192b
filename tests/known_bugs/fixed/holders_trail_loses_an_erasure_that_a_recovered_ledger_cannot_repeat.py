"""After its backup, a hospital loads and erases a patient. It is restored by the runbook while the ledger is lost. Later it loses `data/` alone, and takes its trail back from the ledger. That trail must still have the line `patients_erased`.

With `control`, the site keeps its disk when the ledger is lost."""

import sys

from common import cli, erase, put, rows
from harness import Cluster, need, run
from lost_ledger_steps import (
    back_up,
    halted,
    reaches,
    recover,
    restore,
    restore_by_the_runbook,
    trail,
    within,
)


def check() -> str:
    c = Cluster(4, 1, "--shards", 1, "--slices", 1, "--lease", "2s")

    def actions() -> set[str]:
        return {event["action"] for event in trail(c, "site-2")}

    put(c, "site-2", rows("other", range(1, 5)))
    c.settle()
    c.kill("site-2")
    backup = back_up(c, "site-2")
    c.start("site-2")
    put(c, "site-2", rows("patient", range(1, 5), hr=95))
    (receipt,) = erase(c, "site-1", "patient")
    c.until("the trail has the erasure", lambda: "patients_erased" in actions())

    c.kill("hub-1", "site-2")
    restore(c, "hub-1")
    if "control" not in sys.argv:
        restore_by_the_runbook(c, "site-2", backup)
    c.start("hub-1", "site-2")
    halted(c, "site-1")
    recover(c)
    need(cli("missing", c.dir / "site-2", "--write-off-all")[0] == 0, "set-up: no write-off")
    need(reaches(c, "site-2", receipt["id"], "complete"), "set-up: the erasure is not back")
    need("patients_erased" in actions(), "set-up: the restore has lost the line")
    c.until("the ledger has the trail", lambda: c.ask("site-2", "/v1/audit-trail/latest")["is_witnessed"])

    c.kill("site-2")
    restore(c, "site-2")
    c.start("site-2")
    has_line = within(15, lambda: "patients_erased" in actions())
    need(has_line, f"BUG: the trail has lost the erasure, and has only {sorted(actions())}")
    return "ok"


run(check)
