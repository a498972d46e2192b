"""One patient id has 240,000 stays of one hour, as when an export has a placeholder for the patient. The site has 640 MiB of memory.
It must stay up when one of those stays is erased (promises 120 and 53).

With `control`, the same number of records is in twelve stays."""

from harness import need, run
from heavy_use import (
    IS_CONTROL,
    DefaultCluster,
    load_bystanders,
    load_stays,
    numbered,
    restart_with_memory,
    runs_out_of_memory,
)


def check() -> str:
    c = DefaultCluster(3)
    load_bystanders(c, "site-3")
    encounters = numbered("stay", 12 if IS_CONTROL else 240_000)
    load_stays(c, "site-1", [("p0000000", stay) for stay in encounters], hours=240_000 // len(encounters))
    c.settle()
    restart_with_memory(c, "site-1", 640)
    need(not runs_out_of_memory(c, "site-1", 3), "set-up: the site has too little memory to start")
    stay = {"patient_id": "p0000000", "encounter_id": encounters[1]}
    reply = c.call("site-1", "/v1/erasures/stays?wait=complete", {"stays": [stay]})
    need(not runs_out_of_memory(c, "site-1", 15), "BUG: the erasure of one stay killed the site")
    need(reply.status == 202, f"set-up: the erasure got {reply.status}")
    return "ok"


run(check)
