"""The erasure of a patient whose only load was refused must say `not_found`, and name no holder (promises 8 and 45).

The load gets 503 while two of three hospitals are down, and stores nothing. The request comes when all are back.
With `control`, the load is not sent."""

import json
import sys

from common import erase, put, rows
from harness import Cluster, need, run
from lost_ledger_steps import holds


def check() -> str:
    c = Cluster(3)
    put(c, "site-1", rows("bob", [1, 2]))
    c.settle()
    c.kill("site-2", "site-3")
    if "control" not in sys.argv:
        reply = c.call(
            "site-1",
            "/v1/records",
            ("patient_id,encounter_id,hour,HR,SepsisLabel\n" + rows("anna", [1, 2])).encode(),
            "text/csv",
        )
        need(reply.status == 503, f"set-up: the load got {reply.status}")
    c.start("site-2", "site-3")
    c.settle()
    need(c.total("records") == 2 and not holds(c, "site-1", "anna"), "set-up: the refused load was stored")
    (erasure,) = erase(c, "site-2", "anna")
    text = c.certificate(erasure["id"])
    need(c.verifies(text), "set-up: the certificate does not verify")
    summary = next(
        part["summary"] for part in json.loads(text).values() if isinstance(part, dict) and "summary" in part
    )
    need(
        summary["outcome"] == "not_found" and not summary["holders"],
        f"BUG: nobody ever stored the patient, but the certificate says {summary['outcome']} with the holders {summary['holders']}",
    )
    return "ok"


run(check)
