"""Four keepers restart. Requests must be acknowledged soon after they are back with the whole history.

Here there are 1.5M erasures, and lines of 5 Mbit/s. With `control`, three keepers restart.
"""

import sys
import time

from harness import Cluster, need, now, run
from narrow_links import NarrowCluster


def check() -> str:
    Cluster.lease = None
    c = NarrowCluster(11, 1)

    def keepers(site: str) -> list[str]:
        return c.ask(site, "/v1/network")["keepers"]["sites"]

    old = c.until("seven keepers", lambda: len(found := keepers("site-1")) == 7 and found)
    asker, down = old[0], old[1 : 4 if "control" in sys.argv else 5]
    for first in range(0, 1_500_000, 50_000):
        ids = [f"nobody-{n}" for n in range(first, first + 50_000)]
        c.ask(asker, "/v1/erasure-lists?wait=complete", {"patient_ids": ids}, expect=202)
    time.sleep(5)
    need(keepers(asker) == old, "set-up: the keepers changed by themselves")
    for site in c.sites:
        c.into[site].mbit = 5
    c.kill(*down)
    time.sleep(10)
    c.start(*down)
    back = now()
    c.ask(asker, "/v1/erasures", {"patient_ids": ["somebody"]}, expect=202)
    took = now() - back
    told = f"the first 202 came {took:.0f} s after all were back; the keepers were {old}, and are {keepers(asker)}"
    need(took < 10, f"BUG: {told}")
    return told


run(check)
