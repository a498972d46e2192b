"""A site's line to the hub carries nothing for 2.5 s in every 4.5 s. Its process runs throughout, and leases last 27 s.
After about half a minute it refuses most predictions, for as long as the line flaps.

It breaks promise 75 as docs/guides/leases.md explains it: a site with brief leases predicts whenever it runs.
Cause: crates/hub-rules/src/laggards.rs takes repeated silence for a process that freezes, and grants it leases of one second.
Right: a site that keeps running gets leases that outlast its silences.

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
