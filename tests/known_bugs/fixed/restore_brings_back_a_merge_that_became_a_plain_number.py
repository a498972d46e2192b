"""Bob's chart has Anna's national number by mistake, and a clerk merges them by it. Every node is backed up, the merge is undone,
and every node is restored. By promises 38 and 67, her erasure must spare him.

With `control`, the later version of her chart drops the number too.
"""

import sys

from common import erase, put, rows, say
from harness import Cluster, need, run
from lost_ledger_steps import declare, holds, within
from whole_restores import back_up_all, restore_all


def check() -> str:
    c, number = Cluster(3, 1, "--ids", "local", "--lease", "2s"), ["national|4711"]
    declare(c, "national")
    put(c, "site-1", rows("anna", [1, 2]) + rows("bob", [1, 2], hr=90) + rows("other", [1, 2]))
    send = lambda day, chart: c.ask(
        "site-1", "/v1/charts", {"charts": [chart | {"updated_at": f"2026-01-0{day}T00:00:00Z"}]}
    )
    anna = {"id": "anna", "sex": "female", "birth_date": "1950-03-04"}
    send(1, {"id": "bob", "sex": "male", "birth_date": "1990-07-08", "numbers": number})
    send(2, anna | {"merged": number})
    taken = back_up_all(c)
    send(3, anna | {"numbers": [] if "control" in sys.argv else number})
    (reach,) = c.ask("site-1", "/v1/erasures/preview", {"patient_ids": ["anna"]})["patients"]
    need(reach["identifiers"] < 3, "set-up: the merge was not undone")
    restore_all(c, taken)
    say("the site's trouble is:", c.ask("site-1", "/v1/status")["trouble"])
    erase(c, "site-1", "anna", wait="fenced")
    need(
        not within(5, lambda: not holds(c, "site-1", "bob")),
        "BUG: a stranger is erased across a merge whose undoing the audit trail has",
    )
    return "ok"


run(check)
