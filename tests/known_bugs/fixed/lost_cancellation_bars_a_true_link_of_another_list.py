"""An index links Bob's two charts. A wrong list then names both with the erased Anna, and an officer cancels its draft. Every node is restored from before the wrong list, with its audit trail kept.
The true list must still stand, so that his erasure takes all his charts (promise 37).

With `control`, the backup comes after the cancellation."""

import sys

from common import erase, put, rows, say
from harness import Cluster, need, run
from lost_ledger_steps import holds, status, token, within
from whole_restores import back_up_all, restore_all


def check() -> str:
    c, his = Cluster(3, 1, "--lease", "2s"), ["bob", "bob2", "bob3"]
    auth = token(c, "site-1", "index", "index")
    send = lambda *ids: c.until(
        "a reply",
        lambda: (r := c.call("site-1", "/v1/links", {"links": [ids]}, auth=auth)).status == 200 and r,
    ).json()
    put(c, "site-1", "".join(rows(id, [1, 2]) for id in ["anna", "dora", *his]))
    erase(c, "site-1", "anna")
    send("bob", "bob2")
    taken = None if "control" in sys.argv else back_up_all(c)
    (draft,) = send("anna", "bob", "bob2")["drafts"]
    c.ask("site-1", f"/v1/drafts/{draft}/cancel", {})
    restore_all(c, taken or back_up_all(c))
    say("the true list gets", send("bob", "bob2"), "and the longer one", send(*his))
    (receipt,) = erase(c, "site-1", "bob", wait="fenced")
    left = lambda: [id for id in his if holds(c, "site-1", id)]
    within(5, lambda: not left())
    say("his erasure leaves", left())
    for draft in status(c, "site-1", receipt["id"]).get("drafts") or []:
        c.ask("site-1", f"/v1/drafts/{draft}/approve", {}, expect=202)
    within(10, lambda: status(c, "site-1", receipt["id"])["state"] == "complete")
    shown = status(c, "site-1", receipt["id"])
    need(
        not left(),
        f"BUG: his erasure is {shown['state']} with the drafts {shown.get('drafts')}, and leaves {left()}",
    )
    return "ok"


run(check)
