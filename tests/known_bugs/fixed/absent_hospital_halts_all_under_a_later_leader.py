"""Four hospitals must go on predicting when a fifth returns with a lost entry of which nobody was told, also under a later leader (promise 20).

The fifth is alone with the hub for a moment, and its request gets 503. The hub's disk goes back to just before that.
The other four serve, the hub restarts once more, and the fifth returns.
With `control`, the hub's disk does not go back."""

import signal
import sys
import time

from common import STAY, put, reboot, rows
from harness import Cluster, need, run
from lost_ledger_steps import roll_back_in_place, snapshot, within


def check() -> str:
    c = Cluster(5, 1, "--lease", "2s")
    put(c, "site-1", "".join(rows(f"p{n}", [1, 2, 3]) for n in range(20)))
    c.settle()
    c.kill(*c.sites[:4])
    c.signal(signal.SIGSTOP, "hub-1")
    taken = snapshot(c, "hub-1")
    c.signal(signal.SIGCONT, "hub-1")
    need(
        c.call("site-5", "/v1/erasures", {"patient_ids": ["nobody"]}).status == 503,
        "set-up: the request was acknowledged",
    )
    c.kill(*c.running)
    if "control" not in sys.argv:
        roll_back_in_place(c, "hub-1", taken)
    reboot(c, "hub-1")
    c.start("hub-1", *c.sites[:4])
    c.until("the four serve", lambda: c.call("site-1", "/v1/predict", STAY).status == 200, 40)
    c.kill("hub-1")
    c.start("hub-1")
    put(c, "site-1", rows("later", [1]))
    c.start("site-5")
    time.sleep(10)
    need(
        within(20, lambda: c.call("site-1", "/v1/predict", STAY).status == 200),
        f"BUG: the others stopped predicting when it returned: {c.call('site-1', '/v1/predict', STAY).json().get('detail')}",
    )
    return "ok"


run(check)
