"""The hub loses its disk while a site's machine is rebooted. After the recovery the site says `records_missing`, although it has every record.

It is a false alarm under promise 33, which only a write-off ends.
The cause is that a machine which starts from a snapshot of its disk looks just the same (journal/reviews/limits-without-a-fix.md).
It would be right to raise no alarm.

With `control`, only the site's process restarts."""

import sys

from common import erase, put, reboot, rows
from harness import Cluster, need, run
from lost_ledger_steps import halted, recover, restore, within


def check() -> str:
    c = Cluster(1, 1, "--lease", "2s")
    put(c, "site-1", rows("anna", [1, 2]))
    erase(c, "site-1", "nobody")
    c.settle()
    c.kill(*c.nodes)
    restore(c, "hub-1")
    if "control" not in sys.argv:
        reboot(c, "site-1")
    c.start(*c.nodes)
    halted(c, "site-1")
    recover(c)
    c.settle()
    need(c.ask("site-1", "/v1/status")["records"] == 2, "set-up: records are lost")
    is_alarmed = within(30, lambda: c.ask("site-1", "/v1/status")["records_missing"])
    need(not is_alarmed, "BUG: the site lacks nothing, and says `records_missing`")
    return "ok"


run(check)
