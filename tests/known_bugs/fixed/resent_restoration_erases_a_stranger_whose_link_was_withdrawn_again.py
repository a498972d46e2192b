"""After the backup, a link is restored and withdrawn again, and another is made. After a restore of every node, no call may need sending again, since that once erased the stranger (promises 38 and 39).

With `control`, the first withdrawal comes after the backup."""

import sys

from common import erase, put, rows
from harness import Cluster, need, run
from lost_ledger_steps import holds
from whole_restores import back_up_all, restore_all


def check() -> str:
    c, link = Cluster(3, 1, "--lease", "2s"), {"links": [["anna", "carl"]]}
    put(c, "site-1", rows("anna", [1, 2]) + rows("bob", [1, 2], hr=70))
    put(c, "site-2", rows("carl", [1, 2], hr=90) + rows("bob2", [1, 2], hr=95))
    calls = [
        ("/v1/links", link),
        ("/v1/links/withdraw", link),
        ("/v1/links", {"links": [["bob", "bob2"]]}),
        ("/v1/links?restore=true", link),
        ("/v1/links/withdraw", link),
    ]
    night = 1 if "control" in sys.argv else 2
    for call in calls[:night]:
        c.ask("site-1", *call)
    taken = back_up_all(c)
    for call in calls[night:]:
        c.ask("site-1", *call)
    erase(c, "site-1", "anna")
    restore_all(c, taken)
    troubles = [state["trouble"] for state in c.statuses()]
    need(not any(troubles), f"BUG: a site asks for something after the restore: {troubles}")
    erase(c, "site-1", "bob")
    need(not holds(c, "site-2", "bob2"), "BUG: a link since the backup is lost")
    need(c.ask("site-1", "/v1/links", link)["withdrawn"] == [1], "BUG: the last withdrawal is lost")
    need(holds(c, "site-2", "carl"), "BUG: a stranger is erased")
    return "ok"


run(check)
