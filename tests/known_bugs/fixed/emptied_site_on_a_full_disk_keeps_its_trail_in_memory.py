"""A site has a long audit trail of look-ups. It loses `data/`, and starts on a disk that has under 8 MiB free.
It must not keep that trail in memory, must go on erasing, and must have every event once the disk has room.

With `control`, the new disk has room."""

import subprocess
import sys
from pathlib import Path

from common import erase
from harness import Cluster, cleanup, need, run

LOOK_UPS, PATIENTS = 300, 50_000


def check() -> str:
    c = Cluster(1)
    many = {"patient_ids": [f"p{number}" for number in range(PATIENTS)]}
    for number in range(LOOK_UPS):
        c.ask("site-1", "/v1/placements", many)
        if number % 25 == 0:
            c.until("it is witnessed", lambda: c.ask("site-1", "/v1/audit-trail/latest")["is_witnessed"])
    erase(c, "site-1", "anna")
    c.kill("site-1")
    data, size = c.dir / "site-1/data", "1g" if "control" in sys.argv else "7m"
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size},mode=700", "none", data], check=True)
    cleanup.callback(subprocess.run, ["umount", "--lazy", data], check=False)
    c.start("site-1")
    c.ask("site-1", "/v1/drafts")
    status = Path(f"/proc/{c.running['site-1'].pid}/status").read_text()
    used = int(status.partition("VmHWM:")[2].split()[0]) << 10
    need(
        used < LOOK_UPS * PATIENTS * 16,
        f"BUG: the site took {used >> 20} MiB, which is more than its trail has",
    )
    erase(c, "site-1", "bob")
    need(
        "control" in sys.argv or c.call("site-1", "/v1/audit-trail/latest").status == 503,
        "BUG: a trail with holes is shown",
    )
    subprocess.run(["mount", "-o", "remount,size=1g", data], check=True)
    actions, cursor = [], ""
    while cursor is not None:
        page = c.ask("site-1", f"/v1/audit-trail/latest{cursor}")
        actions += [event["action"] for event in page["events"]]
        cursor = page.get("older") and f"?before={page['older']}"
    need(
        actions.count("looked_up") >= LOOK_UPS and "gap" not in actions,
        f"BUG: the trail has only {len(actions)} events, or a gap",
    )
    return f"ok: {used >> 20} MiB"


run(check)
