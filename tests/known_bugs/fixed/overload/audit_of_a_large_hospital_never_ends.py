"""A hospital has 150,000 patients behind 2 Mbit/s, so that its roster takes longer to cross the line than a question may.
An audit must pass it all the same (promise 27).

With `control`, the line has 50 Mbit/s."""

import sys
import time

from common import cli, say
from harness import Cluster, need, now, run
from narrow_links import NarrowCluster, Predictions

SITE, PATIENTS = "site-3", 150_000


def check() -> str:
    Cluster.lease = None
    c = NarrowCluster(3, 1)
    for at in range(0, PATIENTS, 50_000):
        rows = "".join(f"P{n:08},e{n},1,{60 + n % 57},{int(n % 12 == 0)}\n" for n in range(at, at + 50_000))
        table = ("patient_id,encounter_id,hour,HR,SepsisLabel\n" + rows).encode()
        c.ask(SITE, "/v1/records?accept_implausible=true", table, "text/csv")
    c.settle()
    time.sleep(3)
    c.into[SITE].mbit = 50 if "control" in sys.argv else 2
    predictions, began = Predictions(c), now()
    time.sleep(8)
    need(predictions.since(began)[1] == 0, "set-up: predictions are refused without an audit")
    codes = []
    while len(codes) < 3 and 0 not in codes:
        code, said = cli("audit", c.dir / SITE, "--sample", 1)
        codes.append(code)
        say(code, said[:200])
        time.sleep(10)
    asked, refused = predictions.since(began)
    need(codes[-1] == 0 and not refused, f"BUG: the audits exited with {codes}, and {refused} of {asked} predictions were refused")
    return "the audit passed"


run(check)
