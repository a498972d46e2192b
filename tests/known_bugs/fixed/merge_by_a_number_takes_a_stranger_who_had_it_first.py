"""A woman's chart names a merged duplicate by her national number, which a clerk has also typed on a man's chart at the same hospital.
By promises 38 and 67, his erasure must spare her.

With `control`, his chart gets the number in a later request.
"""

import sys

from common import erase, put, rows
from harness import Cluster, need, run
from lost_ledger_steps import declare, holds


def check() -> str:
    c = Cluster(1, 1, "--ids", "local")
    declare(c, "national")
    put(c, "site-1", rows("anna", [1, 2]) + rows("bob", [1, 2], hr=90) + rows("other", [1, 2]))
    hers = {"id": "anna", "merged": ["national|4711"], "sex": "female", "birth_date": "1950-03-04"}
    his = {"id": "bob", "numbers": ["national|4711"], "sex": "male", "birth_date": "1990-07-08"}
    for charts in [[hers], [his]] if "control" in sys.argv else [[hers, his]]:
        c.ask("site-1", "/v1/charts", {"charts": charts})
    erase(c, "site-1", "bob", wait="fenced")
    c.until("his records are gone", lambda: not holds(c, "site-1", "bob"))
    c.settle()
    need(holds(c, "site-1", "anna"), "BUG: his erasure has taken her records")
    return "ok"


run(check)
