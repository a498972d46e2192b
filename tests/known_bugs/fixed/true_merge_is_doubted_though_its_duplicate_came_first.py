"""An undated export has Anna and her duplicate, whose date of birth is wrong, both with her national number. The next export merges them by that number.
A merge by a shared number joins no two charts. By promises 5 and 67, her erasure must stay `fenced`, and the duplicate must wait in a draft.

With `control`, the first export lists the duplicate before Anna.
"""

import sys

from common import erase, put, rows
from harness import Cluster, run
from lost_ledger_steps import declare, require_draft


def check() -> str:
    c = Cluster(1, 1, "--ids", "local")
    declare(c, "national")
    put(c, "site-1", rows("anna", [1, 2]) + rows("anna2", [1, 2], hr=90) + rows("other", [1, 2]))
    send, number = lambda *charts: c.ask("site-1", "/v1/charts", {"charts": charts}), ["national|4711"]
    anna = {"id": "anna", "sex": "female", "birth_date": "1950-03-04"}
    duplicate = {"id": "anna2", "sex": "female", "birth_date": "1950-04-03", "numbers": number}
    send(*[anna | {"numbers": number}, duplicate][:: -1 if "control" in sys.argv else 1])
    send(anna | {"merged": number}, duplicate)
    (receipt,) = erase(c, "site-1", "anna", wait="fenced")
    require_draft(c, "site-1", receipt, "anna2")
    return "ok"


run(check)
