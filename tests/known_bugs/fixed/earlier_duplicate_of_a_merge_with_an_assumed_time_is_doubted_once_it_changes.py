"""A duplicate with a wrong date of birth has a national number. Its survivor names that number in a later merge, whose time is assumed.
A merge by a shared number joins no two charts. By promises 5 and 67, her erasure must stay `fenced`, and the duplicate must wait in a draft.

With `control`, the merge's time is not assumed.
"""

import sys

from common import erase, put, rows
from harness import Cluster, run
from lost_ledger_steps import declare, require_draft


def check() -> str:
    c, number = Cluster(1, 1, "--ids", "local"), ["national|4711"]
    declare(c, "national")
    put(c, "site-1", rows("anna", [1, 2]) + rows("anna2", [1, 2], hr=90) + rows("other", [1, 2]))

    def send(chart: dict, day: int) -> None:
        c.ask("site-1", "/v1/charts", {"charts": [chart | {"updated_at": f"2026-01-0{day}T00:00:00Z"}]})

    duplicate = {"id": "anna2", "birth_date": "1950-04-03", "numbers": number}
    survivor = {"id": "anna", "birth_date": "1950-03-04", "merged": number}
    send(duplicate, 1)
    send(survivor | {"is_time_assumed": "control" not in sys.argv}, 5)
    send(duplicate | {"sex": "female"}, 8)
    (receipt,) = erase(c, "site-1", "anna", wait="fenced")
    require_draft(c, "site-1", receipt, "anna2")
    return "ok"


run(check)
