"""A hospital withdraws a mistaken link, and is later removed. Every node is then restored from before both, with its audit trail kept.
Nobody may be erased across that link (promise 38)."""

from common import put, rows
from harness import Cluster, need, run
from lost_ledger_steps import accepted, holds, reaches, remove_the_last, undone_at_every_node


def check() -> str:
    c = Cluster(4, 1, "--lease", "2s")
    put(c, "site-1", rows("anna", [1, 2]) + rows("zoe", [1, 2], hr=60))
    put(c, "site-2", rows("bob", [1, 2], "e2", hr=70))
    link = {"links": [["anna", "bob"]]}
    c.ask("site-4", "/v1/links", link)
    with undone_at_every_node(c):
        c.ask("site-4", "/v1/links/withdraw", link)
        remove_the_last(c)
    anna = accepted(c, "site-1", "anna", 60)
    need(anna, "set-up: the request was refused")
    c.until("she is purged", lambda: not holds(c, "site-1", "anna"))
    reaches(c, "site-1", anna, "complete", seconds=8)
    need(holds(c, "site-2", "bob"), "BUG: Bob was erased across a withdrawn link")
    return "ok"


run(check)
