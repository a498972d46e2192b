"""Anna is erased. Her hospital's feed, whose token may only load, then links her chart to Bob's national number by mistake.
Bob's records at another hospital leave the model, until an officer cancels the draft. Nobody who may erase has acted.

It breaks promise 59 (a token can do only what its role allows).
The cause is promise 66, which sets aside all that a draft would erase, whoever sent its link. A true link looks just the same.
It would be right to leave Bob in the model only if that promise made an exception; see journal/decisions/a-feed-knows-only-its-charts.md.
Release d5d8d780 has it too. With `control`, the feed links Anna's own number."""

import sys

from common import cli, erase, put, rows
from harness import Cluster, need, run
from lost_ledger_steps import declare, within

HERS, HIS = "national|4010232130", "national|4010232137"


def check() -> str:
    c = Cluster(2, 1, "--ids", "local")
    declare(c, "national")
    put(c, "site-1", rows("anna", [1, 2]) + rows("carl", [1, 2]))
    put(c, "site-2", rows("bob", [1, 2]) + rows("dora", [1, 2]))
    c.ask("site-2", "/v1/links", {"links": [["bob", HIS]]})
    erase(c, "site-1", "anna")
    token = cli("token", "create", c.dir / "site-1", "feed", "--role", "load")[1].split()[0]
    link = {"links": [["anna", HERS if "control" in sys.argv else HIS]]}
    c.until(
        "the feed's link",
        lambda: c.call("site-1", "/v1/links", link, auth={"Authorization": f"Bearer {token}"}).status == 200,
    )
    # Once it has completed a later erasure, site-2 has heard of the link.
    erase(c, "site-2", "dora")
    need(
        not within(30, lambda: c.ask("site-2", "/v1/status").get("patients_set_aside")),
        "BUG: a token that may only load took another hospital's patient out of the model",
    )
    return "ok"


run(check)
