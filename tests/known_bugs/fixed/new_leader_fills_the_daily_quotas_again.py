"""A hospital uses up its daily quota for erasures, and the hub is restarted.
The new leader must know about how much of that quota is spent.

With `control`, the hub is not restarted."""

import sys
from itertools import count

from common import erase
from harness import Cluster, need, run


def check() -> str:
    c = Cluster(1)
    settings = c.dir / "hub-1/hub.toml"
    settings.write_text("site_quota_mib = 1\n" + settings.read_text())
    erase(c, "site-1", "anna")
    numbers = count()

    def restart_hub() -> None:
        c.kill("hub-1")
        c.start("hub-1")
        c.ask("site-1", "/v1/proposals")

    def lists_taken() -> int:
        for taken in range(100):
            patients = [f"p{next(numbers)}" for _ in range(500)]
            if c.call("site-1", "/v1/erasures", {"patient_ids": patients}).status != 202:
                return taken
        return 100

    restart_hub()
    need(2 < (first := lists_taken()) < 100, f"set-up: the quota took {first} lists")
    if "control" not in sys.argv:
        restart_hub()
    need(
        (more := lists_taken()) <= first // 2, f"BUG: after {first} lists, the used-up quota took {more} more"
    )
    return "ok"


run(check)
