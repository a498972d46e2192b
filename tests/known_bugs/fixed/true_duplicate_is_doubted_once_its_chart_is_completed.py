"""A duplicate with a wrong date of birth is sent before its survivor, which names it by her national number. A later version adds the duplicate's sex.
A merge by a shared number joins no two charts. By promises 5 and 67, her erasure must stay `fenced`, and the duplicate must wait in a draft.

With `control`, the later version changes nothing.
"""

import sys

from common import erase, put, rows
from harness import Cluster, run
from lost_ledger_steps import declare, require_draft


def check() -> str:
    c = Cluster(1, 1, "--ids", "local")
    declare(c, "national")
    put(c, "site-1", rows("anna", [1, 2]) + rows("anna2", [1, 2], hr=90) + rows("other", [1, 2]))
    send = lambda chart, time: c.ask("site-1", "/v1/charts", {"charts": [chart | {"updated_at": time}]})
    duplicate = {"id": "anna2", "birth_date": "1950-04-03", "numbers": ["national|4711"]}
    send(duplicate, "2026-01-01T00:00:01Z")
    send({"id": "anna", "birth_date": "1950-03-04", "merged": ["national|4711"]}, "2026-01-01T00:00:00Z")
    send(duplicate | ({} if "control" in sys.argv else {"sex": "female"}), "2026-01-02T00:00:00Z")
    (receipt,) = erase(c, "site-1", "anna", wait="fenced")
    require_draft(c, "site-1", receipt, "anna2")
    return "ok"


run(check)
