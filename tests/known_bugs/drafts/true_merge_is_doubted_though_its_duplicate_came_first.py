"""An undated export has Anna and her duplicate, whose date of birth is wrong, both with her national number. The next export merges them by that number. Erasing Anna leaves the duplicate in a draft.

It breaks promises 37 and 67.
The cause is that the merge counts from when her chart first had the number (crates/protocol/src/state/crossing/mod.rs).
It would be right for it to count from when it became a merge. With `control`, the first export lists the duplicate before Anna."""

import sys

from common import erase, put, rows
from harness import Cluster, need, run
from lost_ledger_steps import declare, holds, reaches, status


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
    reaches(c, "site-1", receipt["id"], "complete", seconds=10)
    need(
        not holds(c, "site-1", "anna2"),
        f"BUG: the hospital's own merge is not followed, and the erasure is {status(c, 'site-1', receipt['id'])['state']}",
    )
    return "ok"


run(check)
