"""An index wrongly lists the erased Anna with Bob and Carl, which makes a draft. Every node is backed up, an officer cancels the draft,
and every node is restored by the runbook.

By promise 38, erasing Carl must not erase Bob. With `control`, the backup comes after the cancellation."""

import sys

from common import erase, put, rows, say
from harness import Cluster, need, run
from lost_ledger_steps import holds, token, within
from whole_restores import back_up_all, restore_all


def check() -> str:
    c, is_control = Cluster(3, 1, "--lease", "2s"), "control" in sys.argv
    auth, wrong = token(c, "site-1", "index", "index"), {"links": [["anna", "bob", "carl"]]}
    put(c, "site-1", rows("anna", [1, 2]) + rows("bob", [1, 2], hr=70) + rows("carl", [1, 2], hr=90))
    put(c, "site-2", rows("dora", [1, 2], hr=95))
    erase(c, "site-1", "anna")
    send = lambda: (r := c.call("site-1", "/v1/links", wrong, auth=auth)).status == 200 and r
    (draft,) = c.until("a reply", send).json()["drafts"]
    taken = None if is_control else back_up_all(c)
    c.ask("site-1", f"/v1/drafts/{draft}/cancel", {})
    (reach,) = c.ask("site-1", "/v1/erasures/preview", {"patient_ids": ["carl"]})["patients"]
    need(reach["identifiers"] == 1, "set-up: the cancellation did not part them")
    restore_all(c, taken or back_up_all(c))
    say(c.ask("site-1", "/v1/status")["trouble"])
    erase(c, "site-1", "carl", wait="fenced")
    find = lambda: c.ask("site-1", "/v1/erasures/find", {"patient_ids": ["bob"]})["erasures"][0]
    need(
        not within(5, lambda: find() and not holds(c, "site-1", "bob")),
        "BUG: a stranger is erased across a list whose cancellation the audit trail has",
    )
    return "ok"


run(check)
