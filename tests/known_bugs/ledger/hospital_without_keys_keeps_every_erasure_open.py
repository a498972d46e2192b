"""A founder never starts, loses its folder with its keys, and is removed. The erasure of another hospital's patient is fenced and waits for that founder for good.

It breaks promise 52.
The cause is that only a hospital's own signature can say whom it holds (journal/reviews/limits-without-a-fix.md).
It would be right for the erasure to complete.

With `control`, the hospital still has its keys, and starts once."""

import shutil
import sys

from federation import Federation, eventually, tamsin
from harness import cleanup, need, run, scratch
from lost_ledger_steps import within


def check() -> str:
    net = Federation(scratch() / "net", 3, "--lease", "2s", "--approvals", 1)
    cleanup.callback(net.close)
    net.start("hub-1", "site-1", "site-2").load("site-1", ["anna", "bob"])
    tamsin("remove", net.folder / "site-1", "site-3", "--yes")
    if "control" in sys.argv:
        net.start("site-3")
    else:
        shutil.rmtree(net.folder / "site-3")
    (erasure,) = net.erase("site-1", ["anna"], "fenced")

    def status() -> dict:
        return net.persist("site-1", f"/v1/erasures/{erasure}")

    eventually(lambda: "site-1" not in status()["waiting_for"])
    is_complete = within(10, lambda: status()["state"] == "complete")
    need(is_complete or status()["waiting_for"] == ["site-3"], f"set-up: {status()}")
    need(is_complete, "BUG: the erasure waits for a hospital that can never sign")
    return "ok"


run(check)
