"""Three of five hospitals close, and their folders are gone. The other two follow step 4 of the runbook's "Too few keepers are saving".
Their erasures must then complete again (promises 12 and 52)."""

import signal

from common import cli, put, rows, say
from harness import Cluster, need, run
from lost_ledger_steps import accepted, reaches

GONE = ["site-3", "site-4", "site-5"]


def check() -> str:
    c = Cluster(5, 1, "--lease", "2s", "--approvals", "2")
    put(c, "site-1", rows("anna", [1, 2]) + rows("bob", [1, 2], hr=70) + rows("zoe", [1, 2], hr=60))
    c.settle()
    c.kill(*GONE)
    for site in GONE:
        for voter in ("site-1", "site-2"):
            say(cli("remove", c.dir / voter, site, "--yes"))
    settings = c.dir / "hub-1/hub.toml"
    usual = settings.read_text()
    for text, patient in [("wait_for_all_sites = true\n" + usual, "anna"), (usual, "bob")]:
        c.signal(signal.SIGTERM, "hub-1")
        c.running.pop("hub-1").wait(30)
        settings.write_text(text)
        c.start("hub-1")
        erasure = accepted(c, "site-1", patient, 60)
        need(erasure, "BUG: requests are still refused")
        need(reaches(c, "site-1", erasure, "complete", seconds=90), "BUG: the erasure does not complete")
    return "ok"


run(check)
