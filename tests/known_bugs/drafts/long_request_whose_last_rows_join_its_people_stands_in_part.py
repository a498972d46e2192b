"""A request of links has 1,200 people of ten ids each, and then a row for each that gives them one placeholder. It gets 409, and its first rows stand.

It breaks promise 105.
The cause is that the rehearsal judges only the first 50,000 suspect pairs (crates/protocol/src/hub/rehearsing.rs).
It would be right to answer 422 and apply nothing. With `control`, only 100 of the people get the placeholder."""

import sys

from harness import Cluster, need, run


def check() -> str:
    c = Cluster(1)
    people = [[f"p{person}-{n}" for n in range(10)] for person in range(1200)]
    joined = people[:100] if "control" in sys.argv else people
    links = {"links": people + [[person[0], "M0000042"] for person in joined]}
    reply = c.until("an answer", lambda: (r := c.call("site-1", "/v1/links", links)).status != 503 and r)
    need(reply.status in (409, 422), f"set-up: {reply.status} {reply.body[:200]}")
    (first,) = c.ask("site-1", "/v1/erasures/preview", {"patient_ids": ["p0-0"]})["patients"]
    need(
        first["identifiers"] == 1,
        f"BUG: a refused request stands in part: {reply.status} {reply.json()['detail']}",
    )
    return "ok"


run(check)
