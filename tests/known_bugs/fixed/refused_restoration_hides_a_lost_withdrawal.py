"""A refused restoration must not undo a withdrawal that only the audit trail remembers (promises 38 and 40).

After the backup, a wrong link is withdrawn, and a batch that would restore it is refused whole. Every node is then restored.
With `control`, that batch is not sent. With `unrestored`, no node is restored."""

import sys
import time

from common import erase, put, rows
from harness import Cluster, need, run
from lost_ledger_steps import holds
from whole_restores import back_up_all, restore_all


def check() -> str:
    c, link = Cluster(3, 1, "--lease", "2s"), {"links": [["anna", "carl"]]}
    put(c, "site-1", rows("anna", [1, 2]) + rows("bob", [1, 2], hr=70))
    put(c, "site-2", rows("carl", [1, 2], hr=90) + rows("dora", [1, 2], hr=95))
    c.ask("site-1", "/v1/links", link)
    taken = back_up_all(c)
    c.ask("site-1", "/v1/links/withdraw", link)
    if "control" not in sys.argv:
        c.ask(
            "site-1",
            "/v1/links?restore=true",
            {"links": link["links"] + [["M0000042", f"p{n}"] for n in range(70)]},
            expect=422,
        )
    if "unrestored" not in sys.argv:
        restore_all(c, taken)
    said = [state["trouble"] for state in c.statuses()]
    erase(c, "site-1", "anna", wait="fenced")
    time.sleep(3)
    need(
        holds(c, "site-2", "carl"),
        f"BUG: a stranger was erased across a withdrawn link; the troubles were {said}",
    )
    return "ok"


run(check)
