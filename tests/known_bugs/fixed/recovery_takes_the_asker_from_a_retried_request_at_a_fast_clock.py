"""At a site with a fast clock, a request gets 503 although it took effect, and is sent again. By promise 65, it must keep its asker and case after the ledger is lost.

With `control`, the site's clock is right."""

import glob
import os
import sys

from common import erase, put, rows
from harness import Cluster, binary, need, run, spawn
from lost_ledger_steps import halted, recover, restore, status, trail


def check() -> str:
    c = Cluster(3, 1, "--shards", 1, "--slices", 1, "--lease", "2s")
    put(c, "site-1", rows("anna", [1, 2]) + rows("bert", [1, 2], hr=90))
    if "control" not in sys.argv:
        c.kill("site-3")
        (library,) = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
        fast = os.environ | {"LD_PRELOAD": library, "FAKETIME": "+2", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
        with open(c.dir / "site-3.log", "ab") as log:
            c.running["site-3"] = spawn([binary(), "run", c.dir / "site-3"], stdout=log, env=fast)
        c.until("site-3 answers", lambda: c.call("site-3", "/v1/status").status == 200)
    c.settle()
    erase(c, "site-3", "earlier")
    request = {"patient_ids": ["anna"], "reference": "case-1"}
    c.kill("site-1", "site-2")
    need(c.call("site-3", "/v1/erasures", request).status == 503, "set-up: the request is not refused")
    c.start("site-1", "site-2")
    erasure = c.ask("site-3", "/v1/erasures?wait=complete", request, expect=202)["erasures"][0]["id"]
    erase(c, "site-3", "later")

    def asker() -> tuple[str | None, str | None]:
        reported = status(c, "site-3", erasure)
        return reported["requested_by"], reported["reference"]

    need(asker() == ("admin", "case-1"), "set-up: the erasure has no asker")
    c.kill("hub-1")
    restore(c, "hub-1")
    c.start("hub-1")
    halted(c, "site-3")
    recover(c)
    c.settle()
    c.until("the trail notes it", lambda: any(line["action"] == "unwitnessed" for line in trail(c, "site-3")))
    after = asker()
    need(after == ("admin", "case-1"), f"BUG: the erasure's asker and case are now {after}")
    return "ok"


run(check)
