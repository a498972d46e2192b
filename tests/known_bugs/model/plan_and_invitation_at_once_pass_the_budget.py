"""Two of four hospitals are enough for a decision. A candidate has room for four hospitals, and an invitation would make five. Two hospitals approve the one
and two the other at the same moment, and both are carried out. Once the newcomer has joined and the candidate serves, every hospital's members are trimmed.

It breaks promise 134.
Cause: `require_for` (crates/api/src/routes/room.rs) checks each before the other is in the ledger, and hubs cannot work out what members cost.
A site signs only one of the two, which is enough only where a decision needs a majority.
Right: one of the two is refused.

With `control`, one is approved after the other."""

import sys
from concurrent.futures import ThreadPoolExecutor

from common import cli
from harness import Cluster, need, run, scratch

MLP = ["--learner", "mlp", "--setting", "width=4096", "--shards", 60, "--slices", 1]


def check() -> str:
    c = Cluster(4, 1, "--approvals", 2)
    paths = []
    for words in (
        ["model", "propose", c.dir / "site-1", *MLP],
        ["invite", c.dir / "site-3", "--output", scratch() / "invitation.json"],
    ):
        code, said = cli(*words)
        need(code == 3, f"set-up: {said}")
        listed = c.ask("site-1", "/v1/proposals")["open"]
        paths += {f"/v1/proposals/{proposal['id']}/approve" for proposal in listed} - set(paths)
    with ThreadPoolExecutor(1 if "control" in sys.argv else 2) as pool:
        replies = list(pool.map(lambda site, path: c.call(site, path, {}), ["site-2", "site-4"], paths))
    statuses = sorted(reply.status for reply in replies)
    need(statuses != [200, 200], "BUG: the candidate and the invitation were both approved")
    need(statuses == [200, 422], f"set-up: {[reply.body for reply in replies]}")
    return "ok"


run(check)
