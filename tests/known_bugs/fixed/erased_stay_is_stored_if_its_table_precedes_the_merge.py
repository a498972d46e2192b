"""A stay is erased under an emergency number. The next table has it under the patient's own number, and only then does the feed say that the two charts are merged.
The merge must take the copy out of the model. A chart erases nothing, so the copy must wait in a draft, whose approval erases it (promise 113).

With `control`, the merge comes first, and the copy is never stored."""

import sys

from common import put, rows
from harness import Cluster, need, run


def check() -> str:
    c = Cluster(1, 1, "--ids", "local")

    def merge() -> None:
        c.ask("site-1", "/v1/charts", {"charts": [{"id": "anna", "merged": ["emergency"]}]})

    put(c, "site-1", rows("emergency", [1, 2], "V-7781") + rows("bystander", [1, 2]))
    stays = [{"patient_id": "emergency", "encounter_id": "V-7781"}]
    c.ask("site-1", "/v1/erasures/stays?wait=complete", {"stays": stays}, expect=202)
    if "control" in sys.argv:
        merge()
    put(c, "site-1", rows("anna", [1, 2], "V-7781"))
    merge()
    c.settle()
    need(c.ask("site-1", "/v1/status")["records"] == 2, "BUG: the erased stay is in the model again")
    for draft in c.ask("site-1", "/v1/drafts")["drafts"]:
        c.ask("site-1", f"/v1/drafts/{draft['id']}/approve?wait=complete", {}, expect=202)
    (anna,) = c.ask("site-1", "/v1/erasures/preview", {"patient_ids": ["anna"]})["patients"]
    need(not anna["records"], "BUG: the erased stay is stored under the id that it was merged into")
    return "ok"


run(check)
