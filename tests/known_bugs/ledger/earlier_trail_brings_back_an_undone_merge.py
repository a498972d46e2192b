"""A merge is undone after the backup. Every node is then restored, with later trails that have no recovery log
beside them, as an earlier release's backups have none. The merge is back, nothing halts, and erasing one
of the two patients erases the other (promises 38 and 221).

Cause: a trail's `linked` lines are not checked against the ledger. Right: the federation halts until the
charts have been sent again. The control keeps the logs.
"""

import sys

from common import erase, put, rows
from harness import Cluster, need, run
from whole_restores import back_up_all, restore_all_with_later_trails


def check() -> str:
    def send_chart(day: int, merged: list[str]) -> None:
        chart = {"id": "anna", "updated_at": f"2025-01-0{day}T00:00:00Z", "merged": merged}
        c.ask("site-1", "/v1/charts", {"charts": [chart]})

    c = Cluster(2, 1, "--lease", "2s")
    put(c, "site-1", rows("anna", [1]) + rows("stranger", [1]) + rows("kept", [1]))
    send_chart(1, ["stranger"])
    taken = back_up_all(c)
    send_chart(2, [])
    c.kill(*c.nodes)
    restore_all_with_later_trails(c, taken, with_logs="control" in sys.argv)
    c.start(*c.nodes)
    c.settle()
    erase(c, "site-1", "anna", wait="accepted")
    (erasure,) = c.ask("site-1", "/v1/erasures/find", {"patient_ids": ["stranger"]})["erasures"]
    need(not erasure, "BUG: a stranger is erased across a merge that was undone")
    return "ok"


run(check)
