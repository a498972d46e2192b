"""A hub on a machine without /etc/machine-id, as in most container images, is rebooted in place while one hospital of five is down.
No erasure is fenced until an operator says that the old hubs are off.

It breaks promise 20. The hub then goes by its machine's boot (crates/hub/src/place.rs), and cannot tell a reboot from another host.
Right: a reboot in place holds no fence. With `control`, the machine has an id. It mounts over both files, so the machine must have them."""

import os
import subprocess
import sys
import uuid

from common import put, reboot, rows
from harness import Cluster, need, run, scratch
from lost_ledger_steps import accepted, reaches


def check() -> str:
    need(os.getpid() < 50, "set-up: needs namespaces of its own")
    d = scratch()
    (d / "boot").write_text(f"{uuid.uuid4()}\n")
    (d / "id").write_text(uuid.uuid4().hex if "control" in sys.argv else "")
    subprocess.run(["mount", "--bind", d / "boot", "/proc/sys/kernel/random/boot_id"], check=True)
    subprocess.run(["mount", "--bind", d / "id", "/etc/machine-id"], check=True)
    c = Cluster(5, 1, "--lease", "2s")
    put(c, "site-2", rows("carl", [1, 2]) + rows("dora", [1, 2], hr=99))
    c.settle()
    c.until("the hub has noted its place", (c.dir / "hub-1/place").exists)
    c.kill("site-5", *c.hubs)
    reboot(c, *c.hubs)
    (d / "boot").write_text(f"{uuid.uuid4()}\n")
    c.start(*c.hubs)
    need(erasure := accepted(c, "site-2", "carl", 40), "set-up: the request is not accepted")
    is_fenced = reaches(c, "site-2", erasure, "fenced", "complete", seconds=25)
    need(is_fenced, "BUG: twelve leases after a reboot in place, the erasure is not fenced")
    return "ok"


run(check)
