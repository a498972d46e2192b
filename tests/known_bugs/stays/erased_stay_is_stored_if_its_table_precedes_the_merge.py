"""A stay is erased under an emergency number. The next table has it under the patient's own number, and only then does the feed say that the two charts are merged.
The stay remains stored and in the model.

It breaks promise 113 (an erased stay does not return under a linked id), if that is to hold in any order.
The cause is that a site keeps an encounter's id only as a hash with its patient's pseudonym. When the merge comes, it cannot compare the stored stay with the erased one.
It would be right to keep a hash of the erased stay's id alone, and to erase the copy when the merge comes. With `control`, the merge comes first."""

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
    (anna,) = c.ask("site-1", "/v1/erasures/preview", {"patient_ids": ["anna"]})["patients"]
    need(not anna["records"], "BUG: the erased stay is stored under the id that it was merged into")
    return "ok"


run(check)
