"""A site's line to the hub carries nothing for 2.5 s in every 4.5 s. Its process runs throughout, and leases last 27 s.
It must refuse no prediction, although the leader hears the same silences from it as from a process that keeps freezing.

With `control`, the line fails once, for 15 s."""

import time

from harness import need, run
from heavy_use import IS_CONTROL, Probe, load_bystanders, predicts
from narrow_links import NarrowCluster

LINE = {("site-4", "hub-1"), ("hub-1", "site-4")}


def check() -> str:
    c = NarrowCluster(4, 1, "--lease", "27s")
    load_bystanders(c, "site-1")
    c.settle()
    predictions = Probe(lambda: predicts(c, "site-4"), pause_s=0.2)
    for down_s, up_s in [(15, 45)] if IS_CONTROL else [(2.5, 2)] * 14:
        c.held |= LINE
        time.sleep(down_s)
        c.held -= LINE
        time.sleep(up_s)
    refused = predictions.stop().failures
    need(not refused, f"BUG: no outage came near a lease, but the site refused {refused} predictions")
    return "ok"


run(check)
