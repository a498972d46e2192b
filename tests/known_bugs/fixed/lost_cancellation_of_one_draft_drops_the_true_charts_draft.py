"""A restore must keep a true list's draft, although another list that names the same pair was cancelled (promise 42).

With `feed`, a feed has withdrawn the pair before it first linked it. With `control`, nothing is cancelled or withdrawn."""

import sys
import time

from common import erase, put, rows
from harness import Cluster, need, run
from lost_ledger_steps import holds, status, token
from whole_restores import back_up_all, restore_all


def check() -> str:
    c, is_feed, is_control = Cluster(3, 1, "--lease", "2s"), "feed" in sys.argv, "control" in sys.argv
    auth = token(c, "site-1", "sender", "load" if is_feed else "index")
    put(
        c,
        "site-1",
        rows("anna", [1, 2])
        + rows("anna2", [1, 2], hr=70)
        + rows("carl", [1, 2], hr=90)
        + rows("dora", [1, 2], hr=95),
    )
    send = lambda *ids, path="/v1/links": c.until(
        "a reply", lambda: (r := c.call("site-1", path, {"links": [ids]}, auth=auth)).status == 200 and r
    ).json()
    if not is_feed:
        id = erase(c, "site-1", "anna")[0]["id"]
    taken = back_up_all(c)
    if is_feed and not is_control:
        send("anna", "anna2", path="/v1/links/withdraw")
    true = send("anna", "anna2")
    need(not true.get("withdrawn"), "set-up: the link was skipped")
    if not is_feed and not is_control:
        (wrong,) = set(send("anna", "anna2", "carl")["drafts"]) - set(true["drafts"])
        c.ask("site-1", f"/v1/drafts/{wrong}/cancel", {})
        need(status(c, "site-1", id)["drafts"] == true["drafts"], "set-up: the true draft does not wait")
    restore_all(c, taken)
    reply = send("anna", "anna2")
    if is_feed:
        id = erase(c, "site-1", "anna", wait="fenced")[0]["id"]
    time.sleep(2)
    shown = status(c, "site-1", id)
    need(
        shown.get("drafts") or not holds(c, "site-1", "anna2"),
        f"BUG: her second chart is neither erased nor in a draft, her erasure is {shown['state']}, and the resend got {reply}",
    )
    return "ok"


run(check)
