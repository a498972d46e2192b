"""A request of 17,000 charts with two ids each is within the 50,000 ids that a request may have, also if their times are assumed.

With `control`, the times are not assumed."""

import sys

from harness import Cluster, need, run


def check() -> str:
    c = Cluster(1)
    time = {"updated_at": "2026-01-01T00:00:00Z", "is_time_assumed": "control" not in sys.argv}
    charts = [{"id": f"chart-{n}", "numbers": [f"number-{n}"]} | time for n in range(17_000)]
    send = lambda: (r := c.call("site-1", "/v1/charts", {"charts": charts})).status != 503 and r
    reply = c.until("a reply", send)
    need(reply.status == 200, f"BUG: a request of 34,000 ids got {reply.status}: {reply.body[:200]}")
    return "ok"


run(check)
