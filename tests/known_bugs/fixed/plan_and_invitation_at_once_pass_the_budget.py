"""Two of four hospitals are enough for a decision. A candidate has room for four hospitals, and an invitation would make five.
Two hospitals approve the one and two the other at the same moment. One of the two must be refused (promise 134).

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
