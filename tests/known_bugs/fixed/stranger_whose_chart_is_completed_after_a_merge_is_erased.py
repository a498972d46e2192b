"""Bob gets Anna's number a day after her merge by it, but his chart comes first in the request. A later version gives him another sex
and date of birth.

By promises 38 and 67, erasing her must not erase him. With `control`, the export lists her first."""

import sys

from common import erase, put, rows
from harness import Cluster, need, run
from lost_ledger_steps import declare, holds, within


def check() -> str:
    c, number = Cluster(1, 1, "--ids", "local"), ["national|4711"]
    declare(c, "national")
    put(c, "site-1", rows("anna", [1, 2]) + rows("bob", [1, 2], hr=90) + rows("other", [1, 2]))
    on = lambda day: {"updated_at": f"2026-01-0{day}T00:00:00Z"}
    hers = {"id": "anna", "sex": "female", "birth_date": "1950-03-04", "merged": number} | on(5)
    his = {"id": "bob", "numbers": number} | on(6)
    c.ask("site-1", "/v1/charts", {"charts": [hers, his] if "control" in sys.argv else [his, hers]})
    c.ask("site-1", "/v1/charts", {"charts": [his | {"sex": "male", "birth_date": "1990-07-08"} | on(7)]})
    erase(c, "site-1", "anna", wait="fenced")
    need(
        not within(5, lambda: not holds(c, "site-1", "bob")),
        "BUG: a stranger who got the number a day after the merge is erased with no draft",
    )
    return "ok"


run(check)
