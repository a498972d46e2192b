"""One request has Anna's merge by a number, assumed to be Monday's, and then Bob's chart with that number, dated Tuesday.

By promises 38 and 67, erasing her must not erase him. With `control`, her time is not assumed."""

import sys

from common import erase, put, rows
from harness import Cluster, need, run
from lost_ledger_steps import declare, holds, within


def check() -> str:
    c, number = Cluster(1, 1, "--ids", "local"), ["national|4711"]
    declare(c, "national")
    put(c, "site-1", rows("anna", [1, 2]) + rows("bob", [1, 2], hr=90) + rows("other", [1, 2]))
    hers = {"id": "anna", "sex": "female", "birth_date": "1950-03-04", "merged": number}
    his = {"id": "bob", "sex": "male", "birth_date": "1990-07-08", "numbers": number}
    hers |= {"updated_at": "2026-01-05T00:00:00Z", "is_time_assumed": "control" not in sys.argv}
    c.ask("site-1", "/v1/charts", {"charts": [hers, his | {"updated_at": "2026-01-06T00:00:00Z"}]})
    erase(c, "site-1", "anna", wait="fenced")
    need(
        not within(5, lambda: not holds(c, "site-1", "bob")),
        "BUG: a stranger who got the number after the merge is erased with no draft",
    )
    return "ok"


run(check)
