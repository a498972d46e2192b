"""Drafts of 49,000 links wait, and a site has not heard of them yet, as after a restart. 300 callers list the drafts at once.
They must take turns, so that some are answered and the site's memory stays bounded.

With `control`, the drafts are listed once beforehand."""

import signal
import sys
from pathlib import Path

from common import cli, erase
from harness import Cluster, need, run


def check() -> str:
    c = Cluster(1)
    erase(c, "site-1", *(f"gone-{number}" for number in range(48 * 32)))
    token = cli("token", "create", c.dir / "site-1", "feed", "--role", "load")[1].split()[0]
    for first in range(0, 48 * 32, 32):
        links = {"links": [[f"{kind}-{n}" for kind in ("gone", "new") for n in range(first, first + 32)]]}
        auth = {"Authorization": f"Bearer {token}"}
        c.until("it is linked", lambda: c.call("site-1", "/v1/links", links, auth=auth).status == 200)
    c.kill("site-1")
    c.signal(signal.SIGSTOP, "hub-1")
    c.start("site-1")
    if "control" in sys.argv:
        c.signal(signal.SIGCONT, "hub-1")
        c.ask("site-1", "/v1/drafts")
    callers = [c.connect("site-1") for _ in range(300)]
    for caller in callers:
        caller.connect()
    for caller in callers:
        c.send(caller, "site-1", "/v1/drafts")
    c.signal(signal.SIGCONT, "hub-1")
    statuses = {caller.getresponse().status for caller in callers}
    need(statuses <= {200, 503}, f"set-up: {statuses}")
    status = Path(f"/proc/{c.running['site-1'].pid}/status").read_text()
    used_mib = int(status.partition("VmHWM:")[2].split()[0]) >> 10
    need(
        200 in statuses and used_mib < 300,
        f"BUG: the callers got {statuses}, and the site took {used_mib} MiB",
    )
    return f"ok: {used_mib} MiB"


run(check)
