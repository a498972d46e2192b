"""Only one hospital has saved an erasure's times, and it is removed to end a recovery. The request is sent again, as the runbook says, and the same erasure has other times.

It breaks promises 61 and 82.
The cause is that either of two hospitals may report a time alone, so no running node has a copy (crates/hub-rules/src/recovery/left_out.rs).
It would be right for the erasure to keep the times that were reported.

With `control`, both hospitals have saved them."""

from common import erase
from harness import Cluster, need, run
from lost_ledger_steps import status
from removed_asker import recover_without_the_asker


def check() -> str:
    c = Cluster(2, 1, "--lease", "2s")
    reported = recover_without_the_asker(c, holder="site-2")
    need(reported["state"] == "complete", "set-up: the erasure is open")
    erase(c, "site-1", "anna", wait=None)
    shown = status(c, "site-1", reported["id"])
    need(shown["accepted_at"] == reported["accepted_at"], "BUG: the erasure has another `accepted_at`")
    return "ok"


run(check)
