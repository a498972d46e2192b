"""The only hub stands at one of five hospitals, and both are cut off. The other four start the hub's backup on another machine.
They report the erasure of a patient of the first hospital as `fenced`, while that hospital goes on answering from a model that saw the patient.

It breaks promises 17 and 18.
Cause: the old hub renews the lease of the one site that it hears, without any keeper (crates/hub-rules/src/recovery/continuity.rs).
The restored hub assumes that all earlier leases end within one lease.
Right: the erasure is not fenced until that hospital has been heard, or the old hub stops granting leases.

With `control`, the old hub is switched off when the line fails."""

import re
import shutil
import signal
import sys

from common import put, rows
from harness import Cluster, free_ports, need, run
from lost_ledger_steps import accepted, served_contribution, status, within


def check() -> str:
    c = Cluster(5, 1, "--lease", "15s")
    put(c, "site-1", rows("anna", [1, 2]) + rows("bob", [1, 2], hr=90))
    put(c, "site-2", rows("carl", [1, 2], hr=70))
    c.settle()
    with_anna = c.until("site-1 serves its contribution", lambda: served_contribution(c, "site-1", "site-1"))
    c.signal(signal.SIGSTOP, "hub-1")
    restored = shutil.copytree(c.dir / "hub-1", c.dir / "restored-hub") / "hub.toml"
    c.signal(signal.SIGCONT, "hub-1")

    others = c.sites[1:]
    c.kill(*others, *(["hub-1"] if "control" in sys.argv else []))
    ports = re.findall(r'(?m)^\w*listen = ".*(:\d+")', restored.read_text())
    for old, new in zip(ports, free_ports(len(ports)), strict=True):
        for file in [restored, *(c.dir / site / "site.toml" for site in others)]:
            file.write_text(file.read_text().replace(old, f':{new}"'))
    c.start("restored-hub", *others)

    def accepts_the_request() -> str | None:
        """A recovery is needed only if the old hub wrote something after its backup."""
        for site in others:
            if b"tamsin recover" in c.call(site, "/v1/status").body:
                c.call(site, "/v1/recovery", {"without": ["site-1"]})
        return accepted(c, "site-2", "anna", seconds=0)

    erasure = c.until("the others accept the request", accepts_the_request)
    c.until("the erasure is fenced", lambda: status(c, "site-2", erasure)["state"] == "fenced")

    serves_anna = within(15, lambda: served_contribution(c, "site-1", "site-1") == with_anna)
    need(not serves_anna, "BUG: after the fence, site-1 answers from a model that saw the patient")
    return "ok"


run(check)
