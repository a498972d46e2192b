"""A site has a long audit trail of look-ups. It loses `data/`, and starts on a disk that has under 8 MiB free.
It takes the trail back from the ledger, and keeps all of those events in memory.

It breaks no promise, but a site with a long trail and little memory would not stay up until its disk has room.
Cause: `Replicas::push_again` (crates/office/src/replicas.rs) has no bound, and routine events may not take the disk's last room.
Right: no more waits in memory than the 64 MiB that new events may take, and the rest is fetched once there is room.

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
    return f"ok: {used >> 20} MiB"


run(check)
