"""After a backup, a hospital loads a patient, and nobody is erased. Every node is then rebooted and restored, with its audit trail kept. The site must say `records_missing` (promise 33).

With `control`, another of the hospital's patients is erased after the backup."""

import sys

from common import erase, put, rows
from harness import Cluster, need, run
from lost_ledger_steps import holds, trail, undone_at_every_node, within


def check() -> str:
    c = Cluster(3, 1, "--shards", 1, "--slices", 1, "--lease", "2s")
    put(c, "site-2", rows("early", range(1, 5)) + rows("erased", range(1, 5), hr=95))
    with undone_at_every_node(c):
        put(c, "site-2", rows("late", range(1, 5), hr=60))
        if "control" in sys.argv:
            erase(c, "site-2", "erased")
            need(any(event["action"] == "patients_erased" for event in trail(c, "site-2")), "set-up: no line")
    need(not holds(c, "site-2", "late"), "set-up: the site still has the records")
    has_alarm = within(5, lambda: c.ask("site-2", "/v1/status")["records_missing"])
    need(has_alarm, "BUG: confirmed records are gone without `records_missing`")
    return "ok"


run(check)
