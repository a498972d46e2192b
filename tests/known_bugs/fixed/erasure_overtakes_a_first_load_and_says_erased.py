"""A hospital that has never stored a record of a patient must not count as her holder (promises 8 and 45).

Its first load of Anna and Carl waits for two hospitals that are down. Their erasures are sent meanwhile, and the load stores nothing.
Another hospital does hold Carl. With `control`, the erasures are sent only after the load has been refused."""

import json
import sys
from concurrent.futures import ThreadPoolExecutor, wait

from common import erase, put, rows
from harness import Cluster, need, run


def check() -> str:
    c = Cluster(3)
    put(c, "site-1", rows("bob", [1, 2]))
    put(c, "site-3", rows("carl", [1, 2]))
    c.settle()
    c.kill("site-2", "site-3")
    table = "patient_id,encounter_id,hour,HR,SepsisLabel\n" + rows("anna", [1, 2]) + rows("carl", [3])
    with ThreadPoolExecutor() as pool:
        load = pool.submit(c.call, "site-1", "/v1/records", table.encode(), "text/csv")
        need(not wait([load], timeout=2).done, "set-up: the load did not wait")
        if "control" not in sys.argv:
            c.call("site-1", "/v1/erasures", {"patient_ids": ["anna", "carl"]})
        need(load.result().status == 503, "set-up: the load was not refused")
    c.start("site-2", "site-3")
    c.settle()
    for patient, expected in ("anna", ("not_found", [])), ("carl", ("erased", ["site-3"])):
        (erasure,) = erase(c, "site-2", patient)
        outcome = c.ask("site-2", f"/v1/erasures/{erasure['id']}")["outcome"]
        need(outcome == expected[0], f"BUG: the erasure of {patient} says {outcome}")
        text = c.certificate(erasure["id"])
        need(c.verifies(text), f"BUG: the certificate of {patient} does not verify")
        parts = json.loads(text).values()
        summary = next(part["summary"] for part in parts if isinstance(part, dict) and "summary" in part)
        need((summary["outcome"], summary["holders"]) == expected, f"BUG: the certificate says {summary}")
    return "ok"


run(check)
