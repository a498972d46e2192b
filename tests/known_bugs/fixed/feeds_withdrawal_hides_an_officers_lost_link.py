"""A feed's withdrawal must not hide an officer's link that only the audit trail remembers (promises 5 and 37).

After the backup, a feed and an officer each link two ids, and the feed withdraws its word. Every node is then restored.
With `control`, the feed withdraws nothing, and with `officer-only` it never links. With `unrestored`, no node is restored."""

import sys

from common import erase, put, rows, say
from harness import Cluster, need, run
from lost_ledger_steps import holds, reaches, token
from whole_restores import back_up_all, restore_all


def check() -> str:
    c, link = Cluster(3, 1, "--lease", "2s"), {"links": [["anna", "anna-2"]]}
    feed = token(c, "site-1", "feed", "load")
    put(
        c,
        "site-1",
        rows("anna", [1, 2]) + rows("anna-2", [1, 2], "e2", hr=90) + rows("bob", [1, 2], "e3", hr=70),
    )
    taken = back_up_all(c)
    if "officer-only" not in sys.argv:
        need(
            c.call("site-1", "/v1/links", link, auth=feed).status == 200,
            "set-up: the feed's link was refused",
        )
    c.ask("site-1", "/v1/links", link)
    if "control" not in sys.argv:
        say(c.call("site-1", "/v1/links/withdraw", link, auth=feed)[::2])
    if "unrestored" not in sys.argv:
        restore_all(c, taken)
    said = [state["trouble"] for state in c.statuses()]
    (request,) = erase(c, "site-1", "anna", wait="fenced")
    done = reaches(c, "site-1", request["id"], "complete", seconds=6)
    need(
        not done or done.get("drafts") or not holds(c, "site-1", "anna-2"),
        f"BUG: the erasure is complete with no draft, and the linked id's records stay; the troubles were {said}",
    )
    return "ok"


run(check)
