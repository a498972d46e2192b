"""Sending the lost calls again after a restore must not erase a stranger whose link was restored and withdrawn again (promises 38 and 39).

With `control`, the first withdrawal comes after the backup."""

import sys
import time

from common import erase, put, rows, say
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
    need(holds(c, "site-2", "carl"), "set-up: he was erased before the resend")
    say(c.ask("site-1", "/v1/status")["trouble"])
    replies = [
        c.until("an answer", lambda: (r := c.call("site-1", *call)).status != 503 and r).status
        for call in calls[night:]
    ]
    time.sleep(3)
    need(
        holds(c, "site-2", "carl"),
        f"BUG: sending the lost calls again has erased a stranger; they got {replies}",
    )
    return "ok"


run(check)
