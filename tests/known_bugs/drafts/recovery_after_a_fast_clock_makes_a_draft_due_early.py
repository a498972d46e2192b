"""A hub has run once with its clock a month ahead. A later draft has waited for two days when the ledger is lost. After the recovery, its 72 hours count from its erasure, and so end early.

It breaks promise 102.
The cause is that the keepers' copies have only the link's position, which the fast clock has left ahead (crates/protocol/src/state/position_times.rs).
It would be right for the draft to keep its `due_at`.

With `control`, the clock was never ahead."""

import shutil
import sys

from federation import Federation, eventually, tamsin
from harness import cleanup, need, run, scratch
from test_draft_deadlines import restart_ahead


def check() -> str:
    net = Federation(scratch() / "net", 1, "--lease", "2s")
    cleanup.callback(net.close)
    feed = tamsin("token", "create", net.folder / "site-1", "feed", "--role", "load").strip()

    def due_at() -> str:
        return eventually(lambda: net.persist("site-1", "/v1/drafts")["drafts"])[0]["due_at"]

    net.start().load("site-1", ["anna", "annas-alias", "other"])
    net.erase("site-1", ["anna"], "complete")
    restart_ahead(net, 0 if "control" in sys.argv else 30)
    net.persist("site-1", "/v1/links", json={"links": [["a", "b"]]})
    restart_ahead(net, 0)
    link = {"links": [["anna", "annas-alias"]]}
    net.persist("site-1", "/v1/links", json=link, headers={"Authorization": f"Bearer {feed}"})
    first = due_at()
    net.kill("hub-1")
    shutil.rmtree(net.folder / "hub-1/data")
    restart_ahead(net, 2)
    eventually(lambda: "tamsin recover" in net.call("site-1", "/v1/status").text)
    tamsin("recover", net.folder)
    net.settle()
    need(due_at() == first, f"BUG: the draft was due at {first}, and is now due at {due_at()}")
    return "ok"


run(check)
