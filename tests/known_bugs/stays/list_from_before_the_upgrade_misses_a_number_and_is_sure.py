"""Release 6881317d has stored a patient as `412345.0` at site-2, and has accepted the erasure of `412345` while another holder was down. That erasure completes
after the upgrade with no unsure hospital, and site-2 keeps the records. It goes the same way with a list that waits for a second person during the upgrade.

It breaks promises 9 and 104.
The cause is that such a request has only pseudonyms, so nobody searches for its rewritings, and `has_unsearched_numbers` (crates/protocol/src/state/unexplained.rs) does not count it.
It would be right to name site-2 as unsure.

With `control`, this release stores the records under the right id."""

import sys

from earlier import send, upgraded
from federation import Federation, eventually
from harness import need, run


def write_past(net: Federation) -> None:
    send(net, "site-2", ("412345" if "control" in sys.argv else "412345.0") + ",1,1,80,0\n500002,1,1,80,0\n")
    send(net, "site-3", "412345,1,1,80,0\n")
    net.settle()
    net.kill("site-3")
    net.erase("site-1", ["412345"], "fenced")


def check() -> str:
    net = upgraded("6881317d-open-erasure", 3, write_past)
    net.start().settle()
    (erasure,) = net.persist("site-1", "/v1/erasures")["erasures"]
    path = f"/v1/erasures/{erasure['id']}"
    eventually(lambda: net.persist("site-1", path)["state"] == "complete")
    net.settle()
    is_kept = net.persist("site-2", "/v1/status")["records"] > 1
    is_named = "site-2" in net.persist("site-1", path).get("unsure_sites", [])
    need(is_named or not is_kept, "BUG: the erasure completed with no hospital unsure, and site-2 keeps the patient's records")
    return "ok"


run(check)
