"""Every site goes down, and the hub is paused for longer than a lease. Nothing is lost or restored.
One hospital returns, and predicts nothing until another is back or an operator runs `tamsin recover --nothing-restored`.
With two hospitals that breaks promise 20 (the others serve while one is dead), and with three promise 73 (predictions go on without the keepers).
Cause: the hub cannot tell this from having been resumed from a snapshot (crates/hub-rules/src/recovery/continuity.rs).
Right: the hospital serves. No design that we know does so and keeps promise 16; see journal/decisions/a-hub-that-is-resumed.md.
With `control`, a second hospital returns too."""

import signal
import sys
import time

from common import STAY, put, rows
from harness import Cluster, need, run
from lost_ledger_steps import within


def serves_again(hospitals: int) -> bool:
    c = Cluster(hospitals, 1, "--lease", "2s")
    put(c, "site-1", rows("patient", [1, 2]) + rows("other", [1, 2], hr=90))
    c.settle()
    c.kill(*c.sites)
    c.signal(signal.SIGSTOP, "hub-1")
    time.sleep(3)
    c.signal(signal.SIGCONT, "hub-1")
    c.start("site-1")
    if "control" in sys.argv:
        c.start("site-2")
    if within(20, lambda: c.call("site-1", "/v1/predict", STAY).status == 200):
        return True
    trouble = c.ask("site-1", "/v1/status")["trouble"]
    need("--nothing-restored" in (trouble or ""), f"set-up: it refuses for another reason: {trouble}")
    return False


def check() -> str:
    stopped = [hospitals for hospitals in (2, 3) if not serves_again(hospitals)]
    need(not stopped, f"BUG: the hospital that is up predicts nothing, in federations of {stopped} hospitals")
    return "ok"


run(check)
