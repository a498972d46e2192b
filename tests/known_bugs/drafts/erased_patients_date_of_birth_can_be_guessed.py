"""Anna is erased by her national number, with a chart that has her date of birth. A hospital then sends a chart with that number and one date after another.
What the draft tells an officer shows which date was hers.

It breaks no promise, since docs/security.md states that keyed hashes of a chart's sex and date of birth outlive the erasure.
The cause is that the ledger keeps those hashes (`Traits` in crates/protocol/src/chart.rs), by which it tells her late charts from a stranger's.
It would be better to keep nothing of her. With `control`, her chart has no date of birth."""

import sys

from common import erase, put, rows
from harness import Cluster, need, run
from lost_ledger_steps import declare

DATES = ["1950-03-03", "1950-03-04", "1950-03-05"]


def check() -> str:
    c = Cluster(2, 1)

    def agrees(site: str, chart: str, born: str | None) -> bool:
        charts = [{"id": chart, "numbers": ["national|4817263"], "birth_date": born}]
        drafts = c.ask(site, "/v1/charts", {"charts": charts})["drafts"]
        return any("dates of birth agree" in c.ask(site, f"/v1/drafts/{id}")["why_drafted"] for id in drafts)

    declare(c, "national")
    put(c, "site-1", rows("anna", [1, 2]) + rows("carl", [1, 2]))
    agrees("site-1", "anna", None if "control" in sys.argv else DATES[1])
    erase(c, "site-1", "national|4817263")
    match = next((born for born in DATES if agrees("site-2", "guess", born)), None)
    need(match != DATES[1], "BUG: the federation still knows an erased patient's date of birth")
    return "ok"


run(check)
