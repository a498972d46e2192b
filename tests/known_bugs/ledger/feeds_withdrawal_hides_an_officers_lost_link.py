"""After the night's backup, a feed links two ids, and so does an officer (200). The feed then withdraws its own word, and is told `still_linked`.
Every node is restored by the runbook, which keeps the trails. The site does not show the officer's link to the hubs. The erasure of one id is complete, with no draft, while the other id's records stay.
The trouble names only `withdrawals_lost`, and asks only for the withdrawals again.

Promises 5 and 37: a confirmed link is followed, and one that only a trail remembers leads to a draft. A near relative of ea58c815's bugs.
Cause, from the code: withdrawals are recalled first. For an unknown pair, `recall_withdrawals` (hub/recalled_links.rs) notes `RetractedInDoubt`, and `bars` then keeps out the officer's link too.
So it also fails with `officer-only`, where the feed never linked. Behind that, `sent` in `recall_links` (api/src/routes/recalled_links.rs) skips a list that another sender has sent.
Right: a limited sender's recalled withdrawal bars only its own links, and each sender's link is recalled.
d5d8d780 compares nothing with the trail. With `control`, the feed withdraws nothing. With `unrestored`, no node is restored, and it passes too."""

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
