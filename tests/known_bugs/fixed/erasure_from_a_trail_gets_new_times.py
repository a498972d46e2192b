"""An erasure is complete. Every node is then restored from an earlier backup, with its audit trail kept. The erasure must keep the times that were reported (promises 61 and 82).

With `control`, the backup is made after the erasure."""

import sys

from federation import Federation, eventually
from harness import cleanup, need, run, scratch
from test_lost_requests import back_up, erasure_of, noted, restore


def check() -> str:
    net, backups = Federation(scratch() / "net", 1, "--lease", "2s"), scratch()
    cleanup.callback(net.close)

    def times() -> list[str]:
        eventually(lambda: (erasure_of(net, "patient") or {}).get("state") == "complete")
        erasure = erasure_of(net, "patient")
        return [erasure[step] for step in ("fenced_at", "purged_at", "completed_at")]

    net.start().load("site-1", ["patient", "other"])
    if "control" not in sys.argv:
        back_up(net, backups)
    net.erase("site-1", ["patient"], "complete")
    eventually(lambda: noted(net, "patients_erased"))
    before = times()
    if "control" in sys.argv:
        back_up(net, backups)
    restore(net, backups)
    after = times()
    need(after == before, f"BUG: the erasure was fenced, purged and complete at {before}, and now at {after}")
    return "ok"


run(check)
