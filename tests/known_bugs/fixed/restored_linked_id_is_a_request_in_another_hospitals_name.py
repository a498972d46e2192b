"""Anna has linked charts at two hospitals, and a third has her erased. Every node is restored, with its audit trail kept. Her request must come back as one (promises 45, 50 and 65).
With `early`, the second hospital links the charts after the backup, asks, and hangs after the restore. Her erasure must then not be complete (promises 5 and 37).

With `control`, both ids are asked for, and are not linked."""

import signal
import sys

from common import cli, erase, put, rows, say
from harness import Cluster, need, run, scratch
from lost_ledger_steps import reaches, status
from whole_restores import back_up_all, restore_all


def restore_and_stall(c: Cluster, taken: dict, site: str) -> None:
    """The site greets the hub, and is paused before its welcome."""
    start, c.start, settle, c.settle = c.start, lambda *_: None, c.settle, lambda: None
    restore_all(c, taken)
    c.start, c.settle = start, settle
    c.start("hub-1", site)
    c.until("it greets the hub", lambda: b"wait to hear from" in c.call(site, "/v1/status").body, 30)
    c.signal(signal.SIGSTOP, site)
    for other in c.sites:
        if other != site:
            c.start(other)


def check() -> str:
    c, is_early, is_control = Cluster(3, 1, "--lease", "2s"), "early" in sys.argv, "control" in sys.argv
    asker = "site-3" if not is_early else "site-1" if is_control else "site-2"
    asked = ["anna", "anna2"] if is_control and not is_early else ["anna"]
    put(c, "site-1", rows("anna", [1, 2]) + rows("bob", [1, 2], hr=70))
    put(c, "site-2", rows("anna2", [1, 2], hr=90) + rows("dora", [1, 2], hr=95))
    link = lambda: c.ask(asker, "/v1/links", {"links": [["anna", "anna2"]]})
    if not is_early and not is_control:
        link()
    taken = back_up_all(c)
    if is_early:
        link()
    id = erase(c, asker, *asked)[0]["id"]

    def requests():
        cli("export", c.dir / asker, "--csv", file := scratch() / "export.csv")
        return file.read_text().count(f",request,{asker},")

    need(requests() == len(asked), "set-up: a wrong export")
    if not is_early:
        restore_all(c, taken)
        need(
            requests() == len(asked),
            f"BUG: the export has {requests()} requests of {asker}, which made {len(asked)}; hers has {status(c, asker, id)['identifiers']} identifiers",
        )
        return "ok"
    restore_and_stall(c, taken, "site-2")
    need(
        reaches(c, "site-1", id, "accepted", "fenced", "complete", seconds=40),
        "set-up: the erasure is not back",
    )
    done = reaches(c, "site-1", id, "complete", seconds=12)
    say(status(c, "site-1", id))
    need(not done, "BUG: the erasure is complete while a holder is frozen with her records")
    return "ok"


run(check)
