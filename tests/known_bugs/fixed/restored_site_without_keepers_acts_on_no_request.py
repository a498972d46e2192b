"""Without a quorum of the keepers, a restored site must act on a request although that gets 503 (promise 73).

Two of three hospitals are down. The third sends a link and a request, which get 503, and is then restored from a backup.
With `control`, it is only restarted."""

import sys

from common import put, rows
from harness import Cluster, need, run
from lost_ledger_steps import back_up, restore, within


def check() -> str:
    c = Cluster(3, 1)
    put(c, "site-1", rows("MRN-patient", [1, 2]) + rows("MRN-other", [1, 2], hr=90))
    c.settle()
    c.kill("site-2", "site-3")
    link = c.call("site-1", "/v1/links", {"links": [["MRN-other", "MRN-alias"]]})
    need(link.status == 503, f"set-up: the link got {link.status}")
    c.call("site-1", "/v1/erasures", {"patient_ids": ["nobody"]})
    c.kill("site-1")
    if "control" not in sys.argv:
        restore(c, "site-1", back_up(c, "site-1"))
    c.start("site-1")
    reply = c.call("site-1", "/v1/erasures", {"patient_ids": ["MRN-patient"]})
    need(reply.status == 503, f"set-up: the request got {reply.status}")
    need(
        within(15, lambda: c.ask("site-1", "/v1/status")["records"] == 2),
        "BUG: the refused request is not carried out",
    )
    return "ok"


run(check)
