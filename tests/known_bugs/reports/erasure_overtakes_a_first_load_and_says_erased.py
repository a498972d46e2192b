"""A patient's first load waits for two hospitals that are down. Her erasure is sent meanwhile, and the load stores nothing.
When all are back, the erasure says `erased`, though nobody ever held a record of her.

It breaks promises 8 (`not_found` exactly if nobody held the person) and 45 (a certificate names exactly its holders).
The cause is that an erased patient never leaves a roster, since certificates prove their holders from the rosters.
It would be right for the holder to attest that it stored nothing; see journal/refused_load_makes_hospital_a_holder.md.
Release d5d8d780 has it too. With `control`, the erasure is sent only after the load has been refused."""

import sys
from concurrent.futures import ThreadPoolExecutor, wait

from common import erase, put, rows
from harness import Cluster, need, run


def check() -> str:
    c = Cluster(3)
    put(c, "site-1", rows("bob", [1, 2]))
    c.settle()
    c.kill("site-2", "site-3")
    table = "patient_id,encounter_id,hour,HR,SepsisLabel\n" + rows("anna", [1, 2])
    with ThreadPoolExecutor() as pool:
        load = pool.submit(c.call, "site-1", "/v1/records", table.encode(), "text/csv")
        need(not wait([load], timeout=2).done, "set-up: the load did not wait")
        if "control" not in sys.argv:
            c.call("site-1", "/v1/erasures", {"patient_ids": ["anna"]})
        need(load.result().status == 503, "set-up: the load was not refused")
    c.start("site-2", "site-3")
    c.settle()
    (erasure,) = erase(c, "site-2", "anna")
    outcome = c.ask("site-2", f"/v1/erasures/{erasure['id']}")["outcome"]
    need(outcome == "not_found", "BUG: nobody ever stored the patient, but the erasure says erased")
    return "ok"


run(check)
