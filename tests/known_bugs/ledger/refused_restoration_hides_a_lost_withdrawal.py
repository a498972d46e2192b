"""After the night's backup, a wrong link is withdrawn (200). A batch with `restore=true` that has this link is then refused whole (422, another row joins too many ids), so the withdrawal stands.
Every node is restored by the runbook, which keeps the trails. The site takes the refused call for a restoration: it neither shows the withdrawal to the hubs nor notes `withdrawals_lost`, and an erasure erases the stranger.
Its trouble instead says `links_lost` of the batch that was never taken, and asks for those links again.

Promises 38 and 40: a confirmed withdrawal holds, and no stranger is erased. A near relative of ea58c815's bugs.
Cause: the event is written before the call, and nothing notes the refusal. `Withdrawals::add` (api/src/routes/recalled_links.rs) and `LinkChanges` drop a withdrawal at any later `LinksRestored`.
Right: a lost restoration does not cancel a lost withdrawal unless it is known to have been taken. The pair leads to a draft.
d5d8d780 compares nothing with the trail. With `control`, the refused batch is not sent. With `unrestored`, no node is restored, and it passes too."""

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
