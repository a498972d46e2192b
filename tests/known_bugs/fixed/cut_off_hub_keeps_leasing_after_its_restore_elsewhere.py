"""The only hub stands at one of five hospitals, and both are cut off. The other four start the hub's backup on another machine.
No erasure may be `fenced` while the old hub can give the first hospital leases, and the status must say why.
Once the old hub is off and an operator has said so, the erasure is fenced, and nothing answers from a model that saw the patient."""

import re
import shutil
import signal

from common import cli, put, rows
from harness import Cluster, free_ports, need, run
from lost_ledger_steps import accepted, served_contribution, status, within


def check() -> str:
    c = Cluster(5, 1, "--lease", "4s")
    put(c, "site-1", rows("anna", [1, 2]) + rows("bob", [1, 2], hr=90))
    put(c, "site-2", rows("carl", [1, 2], hr=70))
    c.settle()
    with_anna = c.until("site-1 serves its contribution", lambda: served_contribution(c, "site-1", "site-1"))
    c.signal(signal.SIGSTOP, "hub-1")
    restored = shutil.copytree(c.dir / "hub-1", c.dir / "restored-hub") / "hub.toml"
    c.signal(signal.SIGCONT, "hub-1")

    others = c.sites[1:]
    c.kill(*others)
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

    def is_fenced() -> bool:
        return status(c, "site-2", erasure)["state"] == "fenced"

    need(not within(12, is_fenced), "the erasure is fenced while the old hub runs")
    said = cli("status", c.dir / "site-2")[1]
    need("leases to site-1." in said and "--old-hubs-off" in said, f"the status gives no reason: {said}")

    c.kill("hub-1")
    code, said = cli("recover", c.dir / "site-2", "--old-hubs-off")
    need(code == 0, f"the operator's word was not taken: {said}")
    c.until("the erasure is fenced", is_fenced)
    serves_anna = served_contribution(c, "site-1", "site-1") == with_anna
    need(not serves_anna, "after the fence, site-1 answers from a model that saw the patient")
    return "ok"


run(check)
