"""An erasure is complete. Every node is then rebooted and restored from an earlier backup, with its audit trail kept, which leaves the holder's disk full.
The version that saw the patient must not answer at any hospital (promises 1, 9 and 16).

With `control`, the disk has room."""

import shutil
import sys

from common import STAY, erase, put, reboot, rows
from harness import Cluster, need, run
from lost_ledger_steps import back_up, restore_by_the_runbook, trail, within
from small_disks import fill, new_disk, own_mounts


def check() -> str:
    c = Cluster(3, 1, "--shards", 1, "--slices", 1, "--lease", "2s")
    for site in c.sites:
        put(c, site, "".join(rows(f"{site}-P{n}", range(1, 5), hr=70 + n) for n in range(5)))
    tainted = c.settle()
    c.kill(*c.nodes)
    backups = {node: back_up(c, node) for node in c.nodes}
    shutil.rmtree(c.dir / "site-2" / "data")
    disk = new_disk(c.dir / "site-2" / "data")
    shutil.copytree(backups["site-2"], disk, dirs_exist_ok=True)
    c.start(*c.nodes)
    c.settle()
    (receipt,) = erase(c, "site-2", "site-2-P1")
    need(receipt["state"] == "complete", "set-up: the erasure is not complete")
    need(any(event["action"] == "patients_erased" for event in trail(c, "site-2")), "set-up: no line")

    c.kill(*c.nodes)
    reboot(c, *c.nodes)
    for node, backup in backups.items():
        restore_by_the_runbook(c, node, backup)
    if "control" not in sys.argv:
        fill(disk)
    c.start(*c.nodes)

    def version() -> str | None:
        reply = c.call("site-1", "/v1/predict", STAY)
        return reply.json()["model_version"] if reply.status == 200 else None

    c.until("site-1 predicts", version)
    need(
        not within(15, lambda: version() == tainted),
        "BUG: the version that saw her answers at another hospital",
    )
    return "ok"


own_mounts()
run(check)
