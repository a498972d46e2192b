"""A hospital erases its own patient, and is later removed. Every node is then restored from before both, with its audit trail kept.
The erasure must come back (promises 1, 9 and 11)."""

from common import erase, put, rows
from harness import Cluster, need, run
from lost_ledger_steps import reaches, remove_the_last, trail, undone_at_every_node


def check() -> str:
    c = Cluster(4, 1, "--lease", "2s")
    put(c, "site-4", rows("anna", [1, 2]) + rows("bob", [1, 2], hr=70))
    put(c, "site-1", rows("zoe", [1, 2]))
    with undone_at_every_node(c):
        anna = erase(c, "site-4", "anna")[0]["id"]
        c.until("the trail has it", lambda: any(e["action"] == "patients_erased" for e in trail(c, "site-4")))
        remove_the_last(c)
    need(reaches(c, "site-1", anna, "complete", seconds=60), "BUG: her complete erasure is lost")
    need(c.ask("site-4", "/v1/status")["records"] == 2, "BUG: the hospital has her records again")
    return "ok"


run(check)
