"""A site takes a request under the case `first`, and is then restored together with the hub. During the recovery the officer asks again, under the case `repeat`.
The export must never show the first request's time under the case `repeat` (promises 48 and 65). That would take a race, so this tries five times.

With `control`, the officer asks again only once the export has been read."""

import csv
import sys

from common import cli, loaded, put, reboot, rows
from harness import Cluster, need, run, scratch
from lost_ledger_steps import halted, restore, within

EXPORT = "/v1/erasures/export?from=2020-01-01T00:00:00Z&to=2100-01-01T00:00:00Z&format=csv"
RESTORED = ("hub-1", "site-1")


def requests(c: Cluster) -> list[tuple[str, str]]:
    lines = csv.DictReader(c.call("site-1", EXPORT).body.decode().splitlines())
    return [(line["reference"], line["accepted_at"]) for line in lines if line.get("kind") == "request"]


def ask(c: Cluster, case: str) -> None:
    c.ask("site-1", "/v1/erasures", {"patient_ids": ["anna"], "reference": case}, expect=202)


def try_once() -> None:
    c, shelf = loaded(3, 1, "--lease", "1s", size=3000)[0], scratch()
    put(c, "site-1", rows("anna", [1]))
    for node in RESTORED:
        need(cli("backup", c.dir / node, shelf)[0] == 0, "set-up: no backup")
    ask(c, "first")
    ((_, first_at),) = requests(c)
    c.settle()
    c.kill(*RESTORED)
    reboot(c, *RESTORED)
    for node in RESTORED:
        restore(c, node)
        need(cli("restore", c.dir / node, shelf)[0] == 0, "set-up: not restored")
    c.start(*RESTORED)
    halted(c, "site-2")
    for site in c.sites:
        c.call(site, "/v1/recovery", {})
    if "control" in sys.argv:
        c.until("the export", lambda: ("first", first_at) in requests(c))
    ask(c, "repeat")
    is_wrong = within(2, lambda: ("repeat", first_at) in requests(c))
    need(not is_wrong, "BUG: the export gives the case `repeat` the time of the case `first`")
    c.kill(*c.running)


def check() -> str:
    for _ in range(5):
        try_once()
    return "ok"


run(check)
