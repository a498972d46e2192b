"""After a backup, a hospital loads one patient and erases another. Every node is then rebooted and restored by the runbook. The site's trail shows it that its disk and the ledger have both gone back, so it must say `records_missing` until all is written off.

With `control`, the machines are not rebooted."""

import sys

from common import cli, erase, put, reboot, rows
from harness import Cluster, need, run
from lost_ledger_steps import back_up, halted, holds, recover, restore_by_the_runbook, trail, within


def check() -> str:
    c = Cluster(3, 1, "--shards", 1, "--slices", 1, "--lease", "2s")
    put(c, "site-2", rows("early", range(1, 5)) + rows("erased", range(1, 5), hr=95))
    c.settle()
    c.kill(*c.nodes)
    backups = {node: back_up(c, node) for node in c.nodes}
    c.start(*c.nodes)
    put(c, "site-2", rows("late", range(1, 5), hr=60))
    (receipt,) = erase(c, "site-2", "erased")
    need(any(event["action"] == "patients_erased" for event in trail(c, "site-2")), "set-up: no line")

    c.kill(*c.nodes)
    if "control" not in sys.argv:
        reboot(c, *c.nodes)
    for node, backup in backups.items():
        restore_by_the_runbook(c, node, backup)
    c.start(*c.nodes)
    if "control" in sys.argv:
        halted(c, "site-2")
    recover(c)
    c.until(
        "the erasure is back", lambda: c.call("site-2", f"/v1/erasures/{receipt['id']}").status == 200, 30
    )
    c.settle()
    need(not holds(c, "site-2", "late"), "set-up: the site still has the records")
    need(
        within(15, lambda: c.ask("site-2", "/v1/status")["records_missing"]),
        f"BUG: confirmed records are gone without `records_missing`, and the status exits with {cli('status', c.dir)[0]}",
    )
    need(cli("missing", c.dir / "site-2", "--write-off-all")[0] == 0, "BUG: no write-off")
    c.kill("site-2")
    c.start("site-2")
    c.settle()
    need(not c.ask("site-2", "/v1/status")["records_missing"], "BUG: the alarm outlasts the write-off")
    return "ok"


run(check)
