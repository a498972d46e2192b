"""Anna and Berta are twins, and are treated at two hospitals. A clerk has put Anna's national number on Berta's chart.
Anna's erasure takes Berta's records too, for good and with no draft.

It breaks promise 38 (nobody else is erased).
The cause is that two charts of different hospitals count as one person's if their number, sex and date of birth agree. These two look just like a true match.
Only a draft for every match would spare her; see journal/decisions/whose-number-is-it.md.
Release d5d8d780 has it too. With `control`, the charts state their order of birth."""

import sys

from common import erase, put, rows
from harness import Cluster, need, run
from lost_ledger_steps import declare

TWIN = {"birth_date": "1950-03-04", "sex": "female", "numbers": ["national|4010232137"]}


def check() -> str:
    c = Cluster(2, 1, "--ids", "local")
    declare(c, "national")
    for order, name in enumerate(["anna", "berta"], 1):
        put(c, f"site-{order}", rows(name, [1, 2]))
        chart = TWIN | {"id": name} | ({"birth_order": order} if "control" in sys.argv else {})
        c.ask(f"site-{order}", "/v1/charts", {"charts": [chart]})
    erase(c, "site-1", "anna", wait="fenced")
    (berta,) = c.ask("site-2", "/v1/erasures/preview", {"patient_ids": ["berta"]})["patients"]
    need(not berta.get("erasure"), "BUG: a twin who has her sister's number by mistake is erased with her")
    return "ok"


run(check)
