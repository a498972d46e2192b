"""Anna's chart names a merged duplicate by her national number. A clerk then types that number on Bob's chart. One later version of hers has it as a plain number, and the next as a merge again.

By promises 38 and 67, erasing her must not erase him. With `control`, her chart is sent only once."""

import sys

from common import erase, put, rows
from harness import Cluster, need, run
from lost_ledger_steps import declare, holds


def check() -> str:
    c = Cluster(1, 1, "--ids", "local")
    declare(c, "national")
    put(c, "site-1", rows("anna", [1, 2]) + rows("bob", [1, 2], hr=90) + rows("other", [1, 2]))
    version = lambda day, relation: (
        ({"updated_at": f"2026-01-0{day}T00:00:00Z"} if day else {})
        | ({relation: ["national|4711"]} if relation else {})
    )
    hers = lambda *it: {"id": "anna", "sex": "female", "birth_date": "1950-03-04"} | version(*it)
    his = lambda *it: {"id": "bob", "sex": "male", "birth_date": "1990-07-08"} | version(*it)
    history = [hers(1, "merged"), his(2, "numbers"), hers(3, "numbers"), hers(4, "merged")]
    for chart in history[:2] if "control" in sys.argv else history:
        c.ask("site-1", "/v1/charts", {"charts": [chart]})
    erase(c, "site-1", "anna", wait="fenced")
    c.until("her records are gone", lambda: not holds(c, "site-1", "anna")), c.settle()
    need(
        holds(c, "site-1", "bob"),
        "BUG: a stranger who got the number after the merge is erased with no draft",
    )
    return "ok"


run(check)
